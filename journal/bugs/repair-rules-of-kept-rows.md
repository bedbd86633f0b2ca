# `--accept-loss` ignored a partition's bounds, and could not call a rule's function

## How it showed

The first was a known issue, and independent tests of the repairs showed both. A leaf misses the update that makes its row fit, and ATTACH PARTITION then checks the cache. The repair kept a row of 2026 in the partition for 2027.
And if a CHECK or a domain called a user's function, the repair refused to keep any doubtful row.

## Cause

`check_doubtful_rows` knew only NOT NULL, CHECK and domains, and its session had no runner of functions.

## Fix

It asks the partition map where each kept row belongs. The rules run with functions, within a savepoint that is read-only, as in the check after an upgrade.

## Tests

`Repairs.NoStaleRowIsKeptOutsideTheBoundsOfItsPartition` and `DoubtWatch.RowsCanBeKeptInATableWhoseRulesCallAFunction`.

## Cost

The doubtful rows of a partition are read once more.
