# Bulk writers were held for a build that was behind with the log of other tables

## How it showed

Found by a developer, by reading. It was left by the fix for [the pauses](txn-pause-for-other-tables.md), and a known issue at `978031bf` (held for other tables).

## Cause

A lap of the feed held the table's bulk writers once it had lasted a second, and so did two setbacks, whatever the time had gone on.

## Fix

The second no longer includes the time for the log of others, and a setback does not count if under a sixteenth of it was the table's (WT7 in
`sql/ddl/online/writer_throttle.h`). That is less than for the pauses, since a few bulk writers may be just what keeps a build from catching up.

## Tests

`LongLap.NorAreBulkWritersHeldForIt` and `LongLap.NotWhileItIsReadNorAfterwards`.

## Cost

A build that is behind with the log of others holds the table's bulk writers only once it comes to their commits, so it may have more of those to catch up with.
