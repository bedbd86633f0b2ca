# CREATE INDEX behind a TRUNCATE failed beside a fold that damage had stopped

## How it showed

Found by the tester of the fix for [a drop behind a damaged fold](txn-drop-behind-a-damaged-fold.md). `BEGIN; TRUNCATE t; INSERT ...; CREATE INDEX ON t ...` gave `XX001`.

## Cause

A build waits for the folds of its table, and fails with whatever stops them. It did so too for a fold whose rows its own transaction had truncated away.

## Fix

A `ChangeFeed` on a tree that the transaction has replaced is never busy.

## Tests

`test/operations/test_reload_beside_a_stopped_fold.py`.

## Cost

None.
