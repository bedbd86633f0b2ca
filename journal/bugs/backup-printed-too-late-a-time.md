# A backup and its restore printed a time two seconds after their data

## How it showed

Found by an independent test of the operator's tools under faults. Beside a frozen keeper, 254 commits from before the printed time were missing.

## Cause

The time came from the keepers' clocks, read after the end had been chosen. That is an upper bound, and was printed as the time reached.

## Fix

The command reads the log from the earliest possible end, and ends just after the next tick. That is both bounds at once, and `--until` takes the printed time.
Reading the clocks earlier would only have made the time too early, and whoever enters payments again would enter some twice.

## Tests

`Backup.ItHasJustTheCommitsFromBeforeItsTimeThoughAKeeperIsFrozen`.

## Cost

A backup of an idle cluster waits up to 0.2 s for a tick. A label of 0.3.0 may still have too late a time.
