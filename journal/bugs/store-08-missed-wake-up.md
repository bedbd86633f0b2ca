# The repairer could miss its wake-up

## How it showed

A page that was found damaged just as another repair ended stayed unrepaired, and its store's checkpoint stood. In the simulation, 5 of 400 seeds.

## Cause

The repairer found no work, hung up on its peers, which suspends, and then waited on a signal that remembers nothing.

## Fix

It looks for work once more after hanging up. The store's other waits without a deadline follow their test with no suspension in between.

## Tests

`RepairRace.DamageThatIsFoundAsARepairEndsIsMendedToo`.

## Cost

None known.
