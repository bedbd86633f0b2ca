# A restore to a time failed without one of two servers

## How it showed

Found by an independent test of the operator's tools under faults. It exited with "Connection refused", though the other server had all the log.

## Cause

The archive spared a server only if there were three.

## Fix

It spares one of two as well. The lost one may have more, so then only a later tick or the keepers can end the restore, and `--accept-archive-end` cannot.

## Tests

`LostServer.OneOfTwoIsSparedIfTheOtherProvesWhereTheRestoreEnds`.

## Cost

None.
