# Payments could be paused for a build that was behind with the log of other tables

## How it showed

Found by a developer who read `7b7ef3a2`. It has not been seen in a running cluster.

## Cause

A build reads the whole log. If it lost ground, its table's writers were paused, whoever had written that log.

## Fix

Each step says what share of its log was not the table's. Ground that is lost with three quarters of the time spent on reading that share
makes nobody pause (WT6 in `sql/ddl/online/writer_throttle.h`).

## Tests

`LongLap.PaymentsDoNotPauseForTheLogOfOtherTables` and `Online.AStepTellsHowMuchOfItsLogIsOfOtherTrees`.

## Cost

A build that spends that much of its time on the log of others may not catch up before they write less. The table's bulk writers were still
held whenever it was behind, which was [mended later](txn-held-for-other-tables.md).
