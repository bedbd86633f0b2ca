# A replace() that was refused as too large ruined the loaded row

## How it showed

Found by the tester of clients and connectors, at `978031bf`. `TreeLoader::Writer::replace` of a long value failed with `too_large`. The tree was
adopted all the same, and a read of that row gave `corrupt`.

## Cause

It erased the chunks of the old value before it checked the size of the new one. Every other failure of a writer keeps the tree from being adopted.

## Fix

It checks first.

## Tests

`Online.AReplacementThatIsTooLargeLeavesTheLoadedRowAlone`.

## Cost

None.
