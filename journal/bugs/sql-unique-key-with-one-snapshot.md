# Above READ COMMITTED, a unique key still gave `23505` at once while its row was being changed

## How it showed

Found by the tester of the core. It was left by the fix for [the same under READ COMMITTED](sql-unique-key-did-not-wait.md), and a known issue at `978031bf` (waits that are left out).
A client took for a duplicate what was about to be deleted, and so did not try again.

## Cause

That fix found the row by a read of the index, and waited by an insert. With one snapshot the read may show an older owner of the key, and the
insert counts as a read of the row.

## Fix

A failed `Transaction::insert` gives the latest value of the key, and `Transaction::await_writer` waits without reading. All levels now take the same path.
If the row is then deleted, a transaction with one snapshot gets `40001`, as for any key that was deleted since, and its next attempt succeeds.

## Tests

`test_it_waits_with_one_snapshot_too` and `test_the_wait_is_no_read_of_the_row` in `test/sql/test_unique_waits.py`.

## Cost

The wait can be part of a deadlock, as in PostgreSQL.
