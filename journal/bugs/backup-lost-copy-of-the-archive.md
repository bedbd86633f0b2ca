# A lost copy of the archive was not made again

## How it showed

A known issue since backup servers came. Replacing the disks of three servers one after the other lost the archive, however much time lay between.

## Cause

A keeper archived only from its own log, which it had long freed.

## Fix

Each keeper lists the archive now and then. Where the names suggest a gap between two of its files, it reads those. Unless it had passed over that log, it fills the gap
with copies of the others' files, on its own server for that stretch. So `check-backup` passes again too. It needs no right but to read and to append.

Counting the servers that have each stretch was rejected: it would have restored two copies, but the check would still have found a keeper's files missing.

A first version went by the names alone, and copied whole stretches. It filled the gap of a keeper that had been away only in part, and the check then took the rest for a loss.

## Tests

`LostServer.TheArchiveOutlivesTheLossOfEachInTurn`. `ACheckTellsAFileThatIsLostFromTheGapOfANodeThatWasAway` waited a minute after removing a file, which is time enough to mend it. It checks at once, and again after the repair.

## Cost

One listing by each keeper, at most once a minute and at least once an hour. The servers then read the files that began at a restart or an outage.

## What remains

Damaged files and local directories needed [another fix](backup-repair-left-the-archive-thin.md). It leaves alone log of 0.1.0 or 0.2.0, whose stamps count by node.
