# One slow clock took a restore too far, or had the newest backup expired

## How it showed
With one keeper an hour behind, `restore --until` applied a DELETE from after that time. With the machine of `backup` behind,
expiry removed the newer of two backups.

## Cause
The reader went on while any node's stamp was early enough. Backups were ordered by the time in their labels.

## Fix
The end of a restore is confirmed by another node's copy, and redo beyond what that confirms is dropped (AK1). If the stamps differ
by enough to matter, the restore fails and prints them (AK2). The majority is not simply believed: two nodes that archived late, beside
one that was on time, leave the same stamps, and a restore would then silently lack commits. Log that only one node has is judged by how far
that node was behind just before.

Backups are ordered by position, and for `--keep-days` none counts as older than one that it continues. A restore also asks the
archive whether the backup itself ends after the chosen time.

That left the first backup within `--keep-days`: if it was dated before those days, the one before it expired early. So the command
now asks the keepers for the time, and dates a backup no earlier than two of them say.

## Tests
`test/backup/test_one_slow_clock.py`, the tests `ArchiveClocks`, `ABackupFromASlowClockDoesNotEndTheWindow`, and
`NorIsTheFirstBackupOfTheWindowDatedBeforeItByASlowClock`.

## Cost
A restore to a chosen time reads a few more files. After a slow clock it needs an operator, who moves one node's directory out of
the archive. So does a time for which only two copies are left, one of them from a node that caught up later.

Stores answer one more request, `read_clock`. Backups that were taken before this fix keep their dates.
