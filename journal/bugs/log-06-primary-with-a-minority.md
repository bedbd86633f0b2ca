# A primary that reached only a minority was never replaced

## How it showed

With one keeper dead, and the link from the primary to a second one cut, the standby waited for as long as the cut lasted.

## Cause

The keeper that the primary still reached said that it heard a writer, so the log was never vacant for a majority.

## Fix

A writer that has had no answers from a majority for 2 s says so in its heartbeats, and a keeper then calls the log vacant.
It goes by answers and not by its lease: while restarted keepers catch up, a successor would be no better off.

At first any majority of answers would do. But a writer that reached an admitted keeper and a restarted one could never admit
the second, and still kept away a standby that reached all three. So the answers must be a proof: from an admitted majority,
or from all. A standby takes the place of such a writer only if its own answers are one.

## Tests

`test/log/test_partial_partition.py`, `Lease.AWriterThatReachesOnlyAMinorityDoesNotKeepAStandbyAway`, and
`Lease.NorDoesOneThatCannotAdmitTheKeepersThatItReaches`.

## Cost

Append has a new field.
