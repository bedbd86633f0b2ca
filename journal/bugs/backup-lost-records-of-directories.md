# The archive's records of directories got lost, or came back

## How it showed

Found by an independent test of the fixes to the archive and to full disks. Expiry removed needed log after all backup servers had got new disks in turn, after a restart and a move of the archive,
and after a backup beside a full archive and a restart. Records that the operator had removed came back with `configure --log-limit`.

## Cause

A record was written from a set in the keeper's memory, whenever the archive was opened and never else.

## Fix

A keeper saves each directory in a file before it answers, and later the archive that has recorded it. It records it only in an archive other than that one.
At its start and in each round of repair, it copies the records to all servers.

## Tests

The last three of `test/backup/test_other_directories.py`, and `Archiver.TheRecordsOfBackupsAreMadeAgainOnAnEmptyServer`.

## Cost

Two small durable writes on each keeper for each announcement. A record has to be removed from all servers, and again after the archive has moved.

## What remains

A keeper whose own disk is full has the directory only in memory, and a new keeper begins with an empty list. A moved archive knows only what some keeper does.
