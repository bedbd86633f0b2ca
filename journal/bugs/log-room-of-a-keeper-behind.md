# A keeper that was catching up outvoted one whose disk was full

## How it showed

Found by the tester of [the fix for room that the disks lack](log-room-that-the-disks-lack.md). One keeper's disk was full, and another came back from a cut with
too little disk to catch up. Commits were let through, reached one keeper, and ended in doubt. After that no standby could take over.

## Cause

A keeper that is far behind stood for all the room below its limit, which no file backs yet.

## Fix

While a majority keeps up, only those count for room. One that is far behind counts only if there is no majority without it.

## Tests

`Rejoin.NorHasOneThatIsStillCatchingUp`.

## Cost

While one keeper of three catches up, a shortage on either of the others slows or refuses commits, as it does while that keeper is down.
