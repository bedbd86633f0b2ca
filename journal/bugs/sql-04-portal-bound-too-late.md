# A portal took its snapshot and its locks at Execute, and so showed rows that were rolled back

This is sql 4, sql 5 and txn 8.

## How it showed

A portal that was bound before a DELETE returned no rows. One that was bound before a savepoint and first run after it
went on, after ROLLBACK TO, with rows that had been undone, and without its table's lock. It then read a widened column as 0.

## Cause

The portal belonged to the savepoint of its Bind, but its view and its locks to that of its first Execute.

## Fix

Bind locks the tables. For a query it also takes the view and keeps the plan (`Run::bind`), since a newer plan might use an
index that the view lacks. A write still takes its view at Execute, as in PostgreSQL. If its rows are fetched in parts, the
portal ends when its writes are rolled back.

At first that made ALTER TABLE RENAME fail with `55006` beside a bound portal, as it always had beside a cursor. A plan does not
depend on names, so as in PostgreSQL both now go on, under the names that they were planned with. So does a bound write,
which used to be planned again, and went to whichever table had taken the name.

## Tests

The `Portal` tests in `src/sql/session/session_test.cc`, and the cases that speak the protocol.

## Cost

A bound query holds its snapshot before it runs, and DDL of its own session on its tables, other than RENAME, is `55006`, as in PostgreSQL.
