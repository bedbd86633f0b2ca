# The simulation demanded more of a cluster with a damaged disk than of a sound one

## How it showed

Found by the simulation (seeds 3005305, 3015875, 3025469 and 3028819 at `978031bf`): "L4: nothing commits". In each, the primary was cut off from one keeper, the other two could
not free their log, and a disk of one of those had had bits flipped long before.

## Cause

The judge was wrong. It owes the least that any database node which may lead can give. It left the primary out, because that needed a keeper which
had once been damaged, and so demanded what the standby could give. But the damage was harmless, and the primary rightly went on leading. The same faults without
the damage were never owed writes: they are refused with an error, as promise 4 allows.

## Fix

What is owed is the lesser of two verdicts: with the damage, and as if it were mended.

A primary still does not hand over to a standby that reaches more keepers, as long as it has a majority itself. The second and the fourth seed are also cases of [log 6b](log-06b-keepers-apart.md).

## Tests

`OwedService.DamageToADiskAddsNothingToIt`. All four seeds take the same course up to the verdict, and pass.

## Cost

None.
