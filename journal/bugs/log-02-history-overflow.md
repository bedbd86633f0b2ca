# Six hours of failing takeovers ruined the cluster

## How it showed

While no majority could take a marker, each takeover added an epoch to the history. After 2,038 of them it no longer fitted
the control file, and every keeper refused every writer, for good.

## Cause

The history is trimmed only before the durable position, which stood still.

## Fix

A writer that inherits a marker which is not known to be durable makes it its own (EH4), so a takeover that fails adds
nothing, whatever makes it fail. A keeper that has that marker keeps it when it adopts the new history. Cutting it first
would be wrong, since it may have been committed after all; the model in `spec/` finds the lost commit.

The first form of this had a bug of its own. A keeper that had not voted could report the reused marker as durable, which
it was, as the earlier writer's. The new writer then served clients before a majority had it in the new epoch, so a
transaction that they had found absent could come back with the next takeover. A keeper's word now counts only up to the marker.

Histories are now stored as differences, which gives a file that was full room again. A writer also pauses before it tries
another epoch, and keeps to its deadline.

Asking for no promises while no majority has room was rejected: it covers one cause of several.

## Tests

`Rejoin.TakeoversThatFailForHoursDoNotRuinTheLog`, `ControlFile.OneOfVersion1ThatFailedTakeoversHaveFilledHasRoomAgain`,
`Trap.WhatAWriterWithAReusedMarkerFoundAbsentStaysAbsent`, `Trap.AReusedMarkerCountsOnlyOnceAMajorityHasItInTheNewEpoch`,
`test/log/test_history_overflow.py`, and the sizes with reused markers in `test/test_log_model.py`.

## Cost

The messages and the control file have changed, so all nodes need the new version.
