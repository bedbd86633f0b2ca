# An unfinished backup with a damaged `history` could not be finished

## How it showed

A known issue. Every further run of the command failed on that file.

## Cause

Only that file says of which timeline the pieces and the redo are, and nothing replaced it.

## Fix

A part whose `history` is damaged or missing discards its pieces and its redo, and copies them again.

## Tests

`Backup.AnUnfinishedOneWhoseHistoryIsDamagedOrMissingIsFinished`.

## Cost

That part starts over.
