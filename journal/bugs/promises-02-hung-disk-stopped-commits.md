# If the primary's own disk hung while a snapshot was open, all commits stopped

## How it showed

With a report open and the primary's file system frozen, commits stopped after 80 MiB of log. `status` said Healthy, and nobody
took over.

## Cause

A commit that found the history's file behind did the saving itself, under a mutex and with no deadline.

## Fix

Only the background task touches the disk. A commit wakes it and waits while it makes progress (H4 in `spilled_history.h`). After
2 s without any, nobody waits until it moves again. The log then overruns the history, and the old snapshots fail with `72000`.

A disk that only crawled still counted as making progress, and set the pace of every payment. So short commits also stop waiting
(H5) once a save has taken 2 s at less than an eighth of the tail in a second, which is 16 MiB. Bulk work still waits.

A statement that itself spills to a hung disk is [another bug](waits-hung-spill.md).

## Tests

`SpilledHistory.WhileTheDiskHangsWritersGoOnAndOnlyTheOldSnapshotFails`, `SpilledHistory.ADiskThatCrawlsDoesNotSetThePaceOfShortCommits` and `test/operations/test_hung_temporary_disk.py`.

## Cost

Commits pause for 2 s, once. A disk that stalls for longer under heavy writing now costs the old snapshots, where it held up the writers.
