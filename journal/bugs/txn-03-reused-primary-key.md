# READ COMMITTED lost an update, or made one twice, when a primary key was used again

## How it showed

A transaction moved Bob's row to another key and put a new row in its place. A credit `WHERE owner = 'bob'` that had waited
for it said `UPDATE 0`. And `UPDATE ... SET id = id + 1` behind a DELETE met its own moved row, and changed it again. (This is
also sql 3.)

## Cause

A scanned row was known only by its key, and whatever lay there once it was locked counted as that row, changed.

## Fix

`RowLock::acquire_scanned` asks two more questions of the statement's view.

- Has another transaction erased the key since? Then what lies there now is another row, and the statement fails with
  `40001`. The leaf's edits tell. But a transaction that erases a key and writes it again logs only a patch, so its commit
  notes such keys in `ReusedKeys`. See [transactions.md](../../docs/transactions.md#the-identity-of-a-row).
- Has this transaction written the key since? Then the row is passed over ([sql 9](sql-09-own-writes.md)).

At first a replaced row was passed over, as in PostgreSQL. The chaos workload `accounts`, which deletes a row and inserts it again to
change it, then lost money: its waiting credits said `UPDATE 0`. An application may rely on the same, so that is an error instead.

At first the commit also looked for reused keys among the versions in memory, which a spill drops. A large UPDATE that had
replaced a single row then gave `40001` to every scan that waited for any of its rows. The draft now notes each key as it is reused.

Rejected: one mark for each table would give `40001` to a hot row's updates whenever any other key moves. A mark in the row
would change the stored format.

An UPDATE or DELETE by the whole primary key alone takes no snapshot, and is as it was: it finds what it would find had it
been sent when its wait ended.

## Tests

`test/sql/test_reused_primary_key.py`, `test/sql/test_read_committed.py`, `RowIdentity.*` in
`src/sql/executor/operators/row_lock_test.cc`, and `src/txn/trees/reused_keys_test.cc`.

## Cost

A scanning statement that meets a row which was deleted and inserted again has to be tried again. It used to change the new row.

Each row that a scan locks takes a look into the write set. If its table has had a deletion since the statement began, it also
takes a descent and a walk over its leaf's edits since then. On a busy machine, the best of 75 UPDATEs of 200,000 cached rows went from
0.12 s to 0.14 s, and FOR UPDATE of them after a deletion from 0.11 s to 0.15 s. A write by primary key does neither. The primary keeps up to 2 MiB of
keys, and a transaction up to 1 MiB. If more than those 10,000 or so are deleted and inserted again while a statement scans
a table, and some are that table's, a row of it that has merely changed gives `40001`.
