# Six small statements silently gave another answer than PostgreSQL

## How it showed

1. A table was dropped although a default used its sequence.
2. An upsert changed a row that its own WITH had inserted.
3. A cursor FOR UPDATE handed out rows that its transaction had changed since.
4. After SET TIME ZONE, a cursor printed a moment in the new zone and took its date in the old one.
5. A writing WITH without output columns returned no rows under a row limit.
6. `pg_size_pretty(1e40)` said bytes.

## Cause

For 1 see [txn 12](txn-12-sequences.md), and for 2 and 3 [sql 9](sql-09-own-writes.md). A statement took the session's zone once, at
its start (4). Kept rows were counted by their values (5). The coefficient of a long numeric holds only its sign (6).

## Fix

A cursor or portal takes the zone anew at each fetch, and begins its scans only at the first. Its literals keep the zone in which it
began (4). Rows are counted (5). The size is worked out in numerics (6).

## Tests

`test/sql/test_portals.py`, `test/sql/test_listed_differences.py`, and `transactions.sql` and `own_writes.sql` in
`test/differential/scripts/`.

## Cost

None known.
