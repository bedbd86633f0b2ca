# `status` said Healthy of a standby that could not have taken over

## How it showed

Found by the simulation (seed 5009414 at `22bcb8f5`): "S1: status says Healthy, but database-1 reaches no majority of the keepers". The standby had been told to
take over just as it was cut off. Seed 5040911 at `efbecbc7` showed the same of a primary that was cut off, and took seconds to step down.

## Cause

A standby reports what its last poll of the keepers found. It does not poll during a takeover, which may last 10 s, or while it steps down, so the old answer stood.

## Fix

A node whose change of role has lasted 2 s says so as its trouble, until it leads or has polled again. One that steps down for want of the keepers says that at once.

## Tests

`Health.AStandbyThatTriesInVainToTakeOverIsNamed` and `Health.AFormerPrimaryThatHasNotFinishedSteppingDownIsNamed`.

## Cost

None.
