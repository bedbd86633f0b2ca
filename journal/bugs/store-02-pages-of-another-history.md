# A store with the pages of another history was believed, and served them

## How it showed

One store was not emptied before a second restore. It started, `status` said Healthy, and once the new log had passed its versions,
queries returned rows that this database never had.

## Cause

Only the cluster's id tied a store to a log, and positions were compared once, at a restored store's first start.

## Fix

The manifest has the store's [point](../../docs/internals/histories.md). The store takes redo only from a keeper whose lineage includes it, and
stops when one that has a primary does not. Keepers ignore its reports. A primary, a peer and a backup each ask for the point on every
connection, since a store that was left running may hear of the new history later than they come to it.

Siblings: a primary took the placement from a keeper of another history, and `verify` and `release-page` believed its store.

## Tests

`test/storage/test_from_another_history.py`, `test/backup/test_copy_put_back.py`, `src/backup/histories_test.cc`.

## Cost

See [backup 1](backup-01-restored-twice.md).
