# A setval outlived the rolled-back ALTER that it needed, and an identity could be narrowed below its counter

## How it showed

Found by the tester of the fix for [sequences](txn-12-sequences.md). After `BEGIN; ALTER SEQUENCE s AS bigint; SELECT setval('s', 5000000000);
ROLLBACK` every INSERT failed with `2200H`. So it did after an identity whose counter stood at 40,000 had been made a `smallint`.

## Cause

The limits are part of the transaction and the counter is not. And a new type was checked against the limits alone.

## Fix

A `setval` on a sequence whose limits the transaction has changed gives it a new counter, as TRUNCATE RESTART IDENTITY does. Narrowing fails
with `22023` if the counter does not fit. The new counter was later [confined to the cases that need it](txn-setval-repeated-numbers.md).

## Tests

`SequenceUsers.ASetvalBehindAChangeOfLimitsSharesItsFate` and `SequenceUsers.AnIdentityIsNotNarrowedBelowItsCounter`.

## Cost

Such a `setval` locks the table until the transaction ends, and is refused with `0A000` in a statement that changes rows.
