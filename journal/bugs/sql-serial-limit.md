# ALTER TYPE of a serial column moved the limit of its sequence

## How it showed

It was a known issue at `3e16284`.
A `smallserial` that had become an `int` gave 32,768, where PostgreSQL gives `2200H`. Narrowing an identity column silently lowered a
MAXVALUE that it had been given.

## Cause

It was done on purpose. There was no ALTER SEQUENCE, so a widened serial could otherwise never have used its new range.

## Fix

Only the sequence of an identity column follows its column, and a limit that does not fit is `22023`. So that a serial can still be
widened, the one form that PostgreSQL's users send for that is accepted: `ALTER SEQUENCE ... AS`, to a wider type. At first it waited for no reader or
writer ([why it does now](txn-alter-sequence-let-others-draw.md)). A call that fails at the limit no longer spends a number, so the sequence goes on without a gap.

No stored format changed: only its type sets the maximum of a serial's sequence, so the maximum tells the type.

## Tests

`test/differential/scripts/sequence_limits.sql`, and `test/sql/test_listed_differences.py`.

## Cost

To widen a serial column now takes ALTER SEQUENCE too, as in PostgreSQL. Sequences that were widened earlier stay so.
