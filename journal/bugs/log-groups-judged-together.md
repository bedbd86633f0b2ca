# A keeper took a commit that only just fitted for too large

## How it showed

Found by reading the fix for [a commit larger than a keeper's limit](log-commit-larger-than-a-keepers-limit.md). A keeper with a limit of 384 KiB had missed a
commit of 340 KiB and some small ones behind it. It did not fetch the large one, but waited for a checkpoint to skip it, and could stand in for nobody meanwhile.

## Cause

Log is fetched in pieces. The last piece of a large group brings the following ones along, and the keeper asked whether its limit holds them all together.

## Fix

If it does not, the keeper judges and appends the first group alone.

## Tests

`Lag.AGroupThatOnlyJustFitsIsNotJudgedTogetherWithThoseBehindIt`.

## Cost

None.
