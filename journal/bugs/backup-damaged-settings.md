# Damaged files of settings switched the archive off

## How it showed

Found by an independent test of the operator's tools under faults. Each keeper's `settings` was damaged in turn, and `verify` passed each time. After `down` and `up` there was no archive.

## Cause

Nothing read the file between two starts. At a start, a damaged file was taken for that of a cluster which never had settings.

## Fix

`verify` and the daily scrub check it, and a store's `id`, and write them again. That alone leaves damage while the nodes are down, so the record is in two files.
A keeper that can read neither frees no log, and does not count towards the majority from which a primary learns the settings.

A keeper's `head` is still not checked by `verify`. It has other witnesses, and the primary replaces it after a start.
If both files are removed from all keepers while they are down, the directories look like those of 0.2.0, and the flags count.

## Tests

`test/backup/test_archive_setting.py`, `Settings.TheyOutliveTheLossOfEitherFileOnAllKeepers` and `KeepersThatHaveLostThemLetNoLogGoUntilTheyAreGivenAgain`.
`KeepersWithThreeLimitsAndNoRecordGetTheMiddleOne` removes both files.

## Cost

If most keepers lose both files, the log fills until the operator runs `configure`. A keeper's report of its settings has one more field.

## What remains

[Removed files](backup-settings-removed.md) and [the file `head`](verify-head.md) were dealt with later.
