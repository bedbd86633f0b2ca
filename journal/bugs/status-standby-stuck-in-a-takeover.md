# `status` said Healthy of a standby that could not have taken over

## How it showed

Found by the simulation (seed 5009414 at `22bcb8f5`): "S1: status says Healthy, but database-1 reaches no majority of the keepers". The standby had been told to
take over just as it was cut off.

## Cause

A standby reports what its last poll of the keepers found. It does not poll during a takeover, which may last 10 s, so the old answer stood.

## Fix

A node whose takeover has lasted 2 s says so as its trouble, until it leads or has polled again.

## Tests

`Health.AStandbyThatTriesInVainToTakeOverIsNamed`.

## Cost

None.
