# FOR UPDATE returned the new row beside a LATERAL item that was computed from the old one

## How it showed

After a wait, a balance of 0 came back beside 5 "free", and passed the test of funds.

## Cause

For a row that had changed, only the conditions and the outputs were computed again.

## Fix

The plan lists the columns that its LATERAL items and functions read. If one of them differs in the locked row, the statement fails
with `40001`. A change to any other column is handled as before.

## Tests

`test/sql/test_read_committed.py`, and `Lateral.*` in `src/sql/executor/operators/row_lock_test.cc`.

## Cost

The client has to try again where PostgreSQL would compute a simple LATERAL subquery anew.
