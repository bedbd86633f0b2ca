# A complete backup that lacked one label was overwritten

## How it showed

Found by an independent test of the operator's tools under faults. One of three servers lost `monday/label`. `backup --to monday` went on with it as unfinished and exited with 0.
`monday` then had other rows, and `tuesday`, which rested on it, could not be restored.

## Cause

A missing label was the only sign of an unfinished backup.

## Fix

A part has a file `unfinished` from before its plan until all parts have labels. Only a backup all of whose parts have it is resumed.
[The options](../proof-before-destroying.md) are recorded apart.

## Tests

`FileFaults` in `file_faults_test.cc`, and `test/backup/test_missing_files.py`.

Seven older tests made an "unfinished" backup by removing or voiding a label of a finished one, which is this bug. They now also put the marks back
(`BackupStory::undo_end`), and assert what they did before.

## Cost

One more call to each server, and two syncs of its directory. The format is version 4, which 0.3.0 does not read. An unfinished backup
that loses its mark has to be taken under another name, and so has one of 0.3.0 that has some of its labels.
