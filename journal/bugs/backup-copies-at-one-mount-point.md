# Copies of one backup at one mount point share a record

## How it showed

An independent test of backups found it. Two disks take turns, and each has a copy of one backup. When it expires on one, the other loses its log.

## Cause

A record is known by its backup and its path, which are the same for both.

## Fix

Records, tombstones and the word for `--forget` also bear the directory's birth (RC3): when it was made, and on ext4 the file system's id.
A file with a random id was rejected, since whoever mirrors the directory copies it too. Device and inode numbers can change with each mount.

## Test

`test_a_copy_that_expires_does_not_speak_for_one_on_another_disk_at_that_mount_point`.

## Cost, and what remains

After a directory has moved to a new disk, its earlier backups take a `--forget`. The names of records have changed, which no release had.

## Under backup servers

There every birth was zero, which means unknown, and two zeros were taken for one disk. So the bug remained in 0.4.0.

| Option | Outcome |
|---|---|
| Use the birth of the first server's directory | Each replaced disk would cost a `--forget` for every backup of that time |
| Let a tombstone free only the record that `backup` wrote | Kept for unknown births (RC5). Alone, it asks for `--forget` after every copy that expires, and a copy still frees the original whose place it has taken |
| Have each part write its directory's birth into its label | Chosen (RC4). One part that still has its birth makes an original, so a replaced disk costs nothing. A copy is known by its own birth, and its own tombstone frees it |

At first only the labels of a whole backup gave it a birth. A copy that was half removed, had lost its labels, or was made before its backup had ended thus had an unknown one, and its
tombstone freed the original's record. Now the mark `unfinished` holds the birth too, any one part is enough, and a backup with neither file counts as a copy.
To call every unfinished backup a copy would have been simpler, but one that fails between its record and its labels would then take a `--forget`.

`test/backup/test_copies_on_servers.py` has the tests.

A block copy of a disk has its births too. That copy, and one without births at the original's path, cannot be told from the original, so no command has ever seen it as a copy.
Nothing can keep the log of such a backup: copying leaves no trace at the source, and the log that it would need is written later. To keep all log until the operator's word would
only move the question to someone who answers it by a script. We checked that the copy restores to its own end and that a later time is refused, and put it among the README's limits.
