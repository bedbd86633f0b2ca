# Without one of two servers, a restore said only "Connection refused"

## How it showed

Seen by an independent test of the operator's tools, in a restore to a time that the other server could not prove.

## Cause

The lost server's error was passed on as it was.

## Fix

The error also names the last time that can be proven, and what to do.

## Tests

`LostServer.OneOfTwoIsSparedIfTheOtherProvesWhereTheRestoreEnds`.

## Cost

None.
