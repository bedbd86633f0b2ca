# One manifest that could not be read kept the node from starting

## How it showed

The node exited with "manifest-1: Input/output error", keeper and all, although the other copy was whole.

## Cause

Only a bad checksum counted as damage.

## Fix

A copy that cannot be opened or read is a damaged one (M4), and is written again at once, in whole sectors, or as a new file if it cannot be
opened. If neither copy can be had and a read failed, the store tries for 10 s before it starts empty, since such errors may pass.

At first that went for any failure. Manifests with the wrong permissions then made every store start empty at once and replace them, which lost
the database. A store that has no usable copy now stops if one could not be opened (M5).

## Tests

`Repair.OneUnreadableManifestLosesNothing` and `Repair.AManifestThatIsFoundDamagedAtAStartIsWrittenAgainAtOnce`. The simulated disk has bad sectors now.
`test/storage/test_files_out_of_reach.py` has the manifests that cannot be opened.

## Cost

None known.
