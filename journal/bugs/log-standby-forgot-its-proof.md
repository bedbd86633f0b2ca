# A standby could forget its proof that the keepers are old

## How it showed
Found by [an independent test of elections](log-six-finds-in-elections.md), as a lead from reading. It was not reproduced on real processes.

## Cause
A standby replaced what it remembered whenever the keepers heard a writer or a candidate. Old copies hear those too.

## Fix
It does so only when a majority vouch for the log of that membership's writer.

## Tests
`Lease.KeepersThatOnlyHearAWriterDoNotVouchForItsMembership` covers the poll, but not the standby's use of it.

## Cost, and what remains
A standby learns a new membership a moment later.
