# One unreadable or stray file in the archive failed a restore that other copies covered

## How it showed
An error from opening one node's file ended the restore, and so did a `SHA256SUMS` beside the nodes' directories.

## Cause
The reader returned any error of any file, and took every name for a directory.

## Fix
A file or directory that cannot be read is named, and another copy is taken (AR3). It is not mistaken for the end of the archive:
the restore fails unless some node's last file can be read and ends there (AR2). Expiry keeps such a file if it may be needed, and goes on.

At first one such node was enough even if the files of two could not be read. If it had been away while they went on, the restore
ended early and exited with 0. So did one that ended at a copy which it had made late. Two unreadable nodes now take two that can be read.

## Tests
`test/backup/test_unreadable_archive_file.py`, `AFileThatCannotBeReadIsNotTakenForTheEnd`, and
`ANodeThatWasAwayDoesNotSayWhereTheUnreadableFilesOfTheOthersEnd`.

## Cost
None known.
