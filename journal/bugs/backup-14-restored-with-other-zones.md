# Nodes that were restored with different zones disagreed for good, under Healthy

## How it showed

`--zones` was forgotten on the stores. All nodes printed the same position and started, and extents had fewer than three copies.

## Cause

Each node works out the first placement by itself, all under one version, and only positions were compared.

## Fix

The placement goes into the [origin](../../docs/internals/histories.md). Keepers that differ elect nobody, and a store that differs stops.

## Tests

`test/backup/test_restored_with_other_zones.py`, and `KeepersThatWereToldOfDifferentStoresElectNobody` in
`src/backup/restore_test.cc`.

## Cost

The nodes that differ have to be restored again.
