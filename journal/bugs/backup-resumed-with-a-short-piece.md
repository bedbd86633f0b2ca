# A resumed backup succeeded with a piece that was cut short

## How it showed

Found by an independent test of the operator's tools under faults. The second run exited with 0, and the restore failed a checksum.

## Cause

Pieces and segments were taken over by their names. The last check compared their sizes with a sum that had just been taken of those same files.

## Fix

Each new command has the parts read all files that they have so far, also where a server has gone on meanwhile. A damaged piece is fetched again. A damaged segment goes
with all before it, as when the log was freed. Before a label is written, the end of every file is checked once more.

The reading is part of the copying. In `open` it would have overrun the 30 s of a call, with nobody recording the log.

## Tests

`FileFaults`, and `Backup.FilesThatAreDamagedWhileServersGoOnWithoutTheCommandAreReplaced`.

## Cost

A resumed backup reads all that it has once. Every backup reads twelve bytes of each file.
