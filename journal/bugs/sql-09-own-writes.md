# FOR UPDATE read what its own statement had written

## How it showed

`INSERT ... SELECT ... FOR UPDATE ON CONFLICT DO UPDATE` passed one amount on from row to row. A cursor FOR UPDATE handed out rows that
its transaction had changed since, and an upsert changed a row that its own WITH had inserted (both sql 12).

## Cause

The transaction's own later write counted as a change by another. Only some statements kept a list of the rows that they had written.

## Fix

The write set knows the step of each write, and a view knows its own. `View::was_written_since` compares the two, also after a spill.
A scan that locks rows passes over such a row, and ON CONFLICT DO UPDATE gives `21000`. That replaces the list, and its limit of 96 MiB.

Since FOR UPDATE now skips such rows, it matters what a WITH runs first. It comes before the writing entries that stand after it, and
before the last ones if nothing reads them, as it does in PostgreSQL.

## Tests

`test/sql/test_read_committed.py`, `test/differential/scripts/own_writes.sql`, and `OwnWrites.*` in
`src/sql/executor/operators/row_lock_test.cc`.

## Cost

An upsert of several rows now takes a view.
