# Numbers still came twice behind an ALTER of a sequence

## How it showed

Found by the tester of [the fix before](txn-alter-sequence-let-others-draw.md), which had caused the first of these.

1. Under REPEATABLE READ, ALTER SEQUENCE waited for a report while others inserted. The `setval` to `max(id)` behind it then went back to the snapshot's number.
   So did one to a literal number, at any level. The test of that had been changed with the fix; its second reader refused the change, and it is back as it was.
2. ALTER TYPE of an identity column did not keep out `nextval` if the limits stayed the same.
3. A `setval` behind an ALTER SEQUENCE that changed nothing survived ROLLBACK.

The tester of the first form of this fix found that the wait of ALTER TABLE had been missed, and that the third case was now refused in a savepoint.
The tester of the second form found the wait of DROP INDEX, and that the check of the snapshot had been taken out, with its test. Both are back.

## Cause

The first fix took for granted that `max(id)` is current once the table is locked. And "altered" was told by comparing the limits.

## Fix

ALTER SEQUENCE, ALTER TABLE, CREATE INDEX and DROP INDEX note in their transaction which numbers others drew meanwhile. A `setval` into them counts as having come before them, and one
to an earlier number gets `40001` (OV1). So does one that goes back behind a schema change, if others have changed the table since the snapshot. A sequence counts its alterations in
memory, and that count says whether the transaction has altered it.

## Tests

`test/sql/test_setval_behind_an_alter.py`, and `SequenceUsers.ASetvalBehindAChangeOfLimitsTakesBackNoNumberThatIsDrawnMeanwhile`.

## Cost

That `40001`. An ALTER SEQUENCE that changes nothing now writes the table's record.
