# Numbers came twice if others drew between an ALTER SEQUENCE and its setval

## How it showed

Found by the tester of the fix for [a setval behind an ALTER](txn-setval-repeated-numbers.md), and a known issue at `978031bf` (waits that are left out).
Beside traffic, `BEGIN; ALTER SEQUENCE s AS bigint; SELECT setval('s', max(id)) FROM t; COMMIT` moved the sequence back or got `40001`.

## Cause

ALTER SEQUENCE kept out only other schema changes. So others drew numbers after `max(id)` had been read, or had drawn some that were
not in the table yet. A change of an identity column's type did lock the table, but not those who call `nextval` by name.

## Fix

ALTER SEQUENCE takes the table and its sequences as TRUNCATE RESTART IDENTITY does (V6 in `sql/catalog/catalog_view.h`), and ALTER TABLE
takes each sequence whose limits it changes. A `setval` behind them has nothing left to wait for, so its `40001` went too, which [was a mistake](txn-setval-behind-a-stale-snapshot.md).

PostgreSQL locks the sequence alone. That would need a further lock in every INSERT. And an INSERT that held the table and waited for the sequence
would deadlock with the ALTER TABLE that usually comes next.

## Tests

`SequenceUsers.NobodyDrawsBetweenAChangeOfLimitsAndItsSetval`, `SequenceUsers.AChangeOfLimitsWaitsForANumberThatIsNotInTheTableYet` and
`SequenceUsers.ACallThatHasWaitedForAChangeOfLimitsHasTheNewOnes`.

## Cost

ALTER SEQUENCE waits for the table's readers and writers, and holds the table until COMMIT, as ALTER TABLE does. While it waits, others go on drawing.
