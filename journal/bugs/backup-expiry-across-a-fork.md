# Expiry counted a backup of an abandoned history, and kept too few

## How it showed

Found by the tester of the operator's tools, at `22bcb8f5`. Monday's backup was followed by a cold copy, and by another backup. The copy was put back, and Tuesday's
backup taken. `--keep 2` removed Monday's, so the live history had only one.

## Cause

Expiry counted all kept backups that continue one, although they need not continue each other. `--keep-days` did the same.

## Fix

It counts along each branch, and keeps what any of them wants.

## Tests

`ExpiryPolicy.EachOfTwoHistoriesWithACommonPastCountsItsOwn`.

## Cost

An abandoned history keeps its own `--keep` backups, some of them from before the fork, until its backups are removed by hand.
