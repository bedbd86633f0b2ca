# A repair that was interrupted after its commit never named the rows that it had deleted

## How it showed

An independent test killed the primary at random beside repairs. `release-page --discard-rows` had deleted rows and left a foreign key with orphans, but printed nothing. The same command then said that the page is not quarantined, and `status` said Healthy.

## Cause

After the commit the report was only in memory, while the repair checked foreign keys and waited for old snapshots.

## Fix

The commit that gives up the rows also stores the report, with the foreign keys to check. `status` names it. The same command, or `repair-table`, finishes the checks, gives the report and erases it.
A report can still be lost between that erasure and the arrival of the answer.

## Tests

`DoubtWatch.ARepairThatIsInterruptedAfterItsCommitReportsWhenItIsRepeated`.

## Cost

One more commit for a repair that gives up rows.
