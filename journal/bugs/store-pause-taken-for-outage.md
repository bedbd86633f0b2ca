# A pause of the primary's machine made a read fail with "no storage node can be reached"

## How it showed

Once, with 53000, in a run that froze all nodes for a minute.

## Cause

The page client measured the stores' silence, and its deadline, by the clock. That goes on while the machine is paused.

## Fix

A request that wakes over a second late counts the silence anew, and moves its deadline by the length of the pause.

## Tests

`PageClient.APauseOfItsOwnMachineIsNoOutage`.

## Cost

None known.
