# A generated value of 0.3.0 could be read until the check reached its table

## How it showed

By reading. A generated column was withheld only once the check after the upgrade had found an outdated value in it, and that step came after all indexes.

## Cause

Columns counted as sound until they were checked, unlike indexes. The mark of a partitioned table was a copy too, which missed a partition that was attached later.

## Fix

All generated columns are withheld from the moment that an older database opens, by the same note as its indexes. Their tables are checked first, within the 8 s that a new primary waits before it serves.
A partitioned table goes by the marks of its partitions, and DROP EXPRESSION is refused meanwhile.

Computing the value in each reader was not built, since whole rows, outer joins and indexes would each have needed it. `trust-indexes` does not release the columns, since `verify-rows` does not look at them.

## What remains

A row trigger still gets the stored value in `OLD`. Refusing the statement would also refuse the update that mends the value, since that fires triggers too.

## Tests

`IndexUpgrade.NoStatementReturnsAGeneratedValueBeforeItHasBeenChecked` and `IndexUpgrade.AnOldGeneratedColumnThatCannotBeJudgedIsWithheldUntilItCan`.

## Cost

In a large table, readers of such a column get `55000` for the time of one scan. A column whose expression the owner cannot compute stays withheld until the owner can, if the database is from before 0.4.0. In one of 0.4.0, which computes as this version does, it gets only a warning.
