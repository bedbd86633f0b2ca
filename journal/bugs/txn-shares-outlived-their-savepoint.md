# ROLLBACK TO did not free those who waited for a shared row lock

## How it showed

Found by an independent test of concurrent writes. An UPDATE that waited for a FOR SHARE, or a DELETE that waited for a new child, went on waiting after the holder had rolled that back to a savepoint.

## Cause

A waiter waits for one lock in the engine that stands for the holder's whole transaction (RS3 in `row_shares.h`).

## Fix

A holder that gives holds back while somebody waits takes a new such lock, and then releases the old one. The waiters look again. Spilled row locks do the same with their token.

One lock for each savepoint was rejected: a loop with an exception block would gather thousands, and they are searched one by one.

## Tests

`ForeignKeys.RollingBackToASavepointFreesThoseWhoWaitForItsHoldsAndNoOthers`.

## Cost

None without a waiter. For a waiter whose row is still held, `lock_timeout` starts anew.
