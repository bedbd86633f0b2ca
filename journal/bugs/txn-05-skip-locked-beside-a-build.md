# SKIP LOCKED skipped rows that nobody had locked while an index was being built

## How it showed

A full queue read as empty while CREATE INDEX held or asked for its last lock. NOWAIT got `55P03`.

## Cause

FOR UPDATE locked its table only for reading. It took mode *write* with the first row, without waiting, and took the refusal for a
locked row.

## Fix

The tables of FOR UPDATE are locked in mode *write* before the statement starts, and it waits for that as a write does.

## Tests

`test/schema_changes/test_skip_locked_beside_index_build.py`, and `SkipLocked.*` in `src/sql/executor/operators/row_lock_test.cc`.

## Cost

SKIP LOCKED and NOWAIT wait while an index build holds the table: a moment, or until COMMIT if it ran inside BEGIN.
