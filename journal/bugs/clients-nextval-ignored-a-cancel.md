# `nextval` ignored a cancel request and its timeout while it stored its counter

## How it showed

Found by the tester of the clients, by reading, and then reproduced. While the log stood still, the statement that reserved the next block of
numbers went on waiting, for up to four seconds.

## Cause

The counter is stored by a transaction of its own, whose wait for the log knew nothing of the client's statement.

## Fix

A wait for automatic confirmation heeds the task's `InterruptScope`. The block is then not used, and the next in the queue reserves it again.
The commit of `setval` is still finished, like any commit: reported as cancelled, it could take effect at the next restart.

## Tests

`Waits.ANextvalThatStoresItsCounterEndsWithItsTimeoutOrACancelRequest`.

## Cost

None.
