# A setval behind an ALTER handed out numbers a second time

## How it showed

Found by the tester of the fix for [a setval behind an ALTER](txn-setval-behind-an-alter.md), which had caused it. After `ALTER SEQUENCE s AS bigint;
SELECT setval('s', max(id) + 100)` beside payments and a report, the sequence stood below numbers that had been drawn. And ROLLBACK TO took
back a `setval` and the numbers after it, although the ALTER stayed.

## Cause

Every such `setval` made a new counter. It waited for the table's lock while others drew from the old one, and then stored its stale number.
And the new counter belonged to the savepoint of the `setval`, not to that of the ALTER.

## Fix

A number that lies ahead and within the old limits goes to the old counter at once. After a rollback it is only a gap. A number beyond the old
limits cannot be overtaken. One that goes back fails with `40001` if the old counter has moved during the wait. These two are refused in a
savepoint that began after the ALTER.

As with any `setval`, a number that others have overtaken before the call does move the sequence back. ALTER SEQUENCE
[keeps them out now](txn-alter-sequence-let-others-draw.md).

## Tests

`SequenceUsers.ASetvalBehindAChangeOfLimitsTakesBackNoNumberThatIsDrawnMeanwhile` and `SequenceUsers.RollbackToTakesBackNoSetvalWhoseChangeOfLimitsStays`.

## Cost

That `40001` and that `0A000`.
