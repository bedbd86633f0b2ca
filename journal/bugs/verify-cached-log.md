# `verify` did not read the newest log from disk

## How it showed

Found by an independent test of the operator's commands. With most of a keeper's log overwritten, it exited with 0.

## Cause

A keeper answers a fetch from its cache, which has just the log that a restart needs.

## Fix

The check of a keeper's files reads that stretch from disk, and mends it from the cache. So it needs no peer, and the daily scrub does it too.

## Tests

`Verify.OneRunHasWideDamageToTheLogMendedWhetherOrNotThatIsCached`.

## Cost

Each check reads up to 64 MiB more on each keeper.
