# After an exported snapshot, half of an acknowledged transaction was lost

## How it showed

An independent test of the change feed found it. A replication connection made a slot, and then ran a transaction by both protocols. Only its second INSERT was there after COMMIT.

## Cause

Only a simple query ended the transaction that exports the snapshot. Statements of the extended protocol joined it, and were rolled back with it.

## Fix

Parse and Bind end it too.

## Tests

`test_a_transaction_after_an_exported_snapshot_commits_whole` in `test/operations/test_change_feed.py`.

## Cost

None.
