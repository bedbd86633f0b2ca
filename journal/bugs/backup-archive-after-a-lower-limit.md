# After a change of the log's limit, log was freed that only one server had

## How it showed

Found by an independent test of the operator's tools under faults. With one keeper down, the limit went from 256 to 64 MiB. The commits made meanwhile were on one server, and `check-backup` passed.

## Cause

A keeper's own server moved on with each file, and the size of a file follows the limit. Two keepers that went by different limits for a moment chose the same server.

## Fix

The server moves on every 64 MiB, whatever the limit. A keeper that opens the archive also writes twice all that it had yet to archive, since the
others may have archived that under other ranks, other servers or the rule of 0.3.0. `check-backup` counts servers as well as keepers.

Having every keeper write everything twice would need no agreement at all, but makes the archive six times the log. It was not built.

## Tests

`Archiver.TwoKeepersPutAllLogOnTwoServersThoughTheyGoByDifferentLimits` and `ACheckNamesLogOfWhichAllCopiesAreOnOneServer`.

## Cost

A keeper's backlog at a restart or a `configure` takes twice the room.
