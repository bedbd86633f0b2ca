# A primary that reached only a minority was never replaced

## How it showed

With one keeper dead, and the link from the primary to a second one cut, the standby waited for as long as the cut lasted.

## Cause

The keeper that the primary still reached said that it heard a writer, so the log was never vacant for a majority.

## Fix

A writer that has had no answers from a majority for 2 s says so in its heartbeats, and a keeper then calls the log vacant.
It goes by answers and not by its lease: while restarted keepers catch up, a successor would be no better off.

## Tests

`test/log/test_partial_partition.py`, and `Lease.AWriterThatReachesOnlyAMinorityDoesNotKeepAStandbyAway`.

## Cost

Append has a new field.
