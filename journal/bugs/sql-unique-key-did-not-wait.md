# An INSERT gave `23505` at once for a row that another transaction was changing

## How it showed

Found by the tester of the core. One transaction had updated a row's other columns, and a second inserted that row's value of a unique key.
PostgreSQL waits, and succeeds if the first goes on to delete the row.

## Cause

The check looked only at the lock of the index's entry, which such an update does not take.

## Fix

Under READ COMMITTED, a statement that finds the key taken waits for whoever has written the row that has it, and tries again. At the higher
levels a key that was freed after the snapshot cannot be taken anyway, so they still failed at once. That was [mended later](sql-unique-key-with-one-snapshot.md).

## Tests

`test/sql/test_unique_waits.py`, which PostgreSQL 15 passes too.

## Cost

A duplicate costs three more lookups. The wait can be part of a deadlock, as in PostgreSQL.
