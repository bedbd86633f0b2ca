# Each `verify` mended only some of a damaged log

## How it showed

Found by an independent test of the operator's commands. With 10 MiB of damage, the second run failed too.

## Cause

A keeper remembers one damaged position, and forgot it after one sound batch.

## Fix

After a repair, the keeper reads all its durable log, at 125 MiB a second at most.

## Tests

`Verify.OneRunHasWideDamageToTheLogMendedWhetherOrNotThatIsCached`.

## Cost

That reading, once after damage.
