# A restore took damage for the end of the archive

## How it showed

An independent test of backups found it. With `--accept-archive-end`, a restore succeeded without many commits if the newest file was damaged up to its end, or lost.

## Cause

The reader took damage that nothing intact follows for a torn append. Only `check-backup` looked at trailers.

## Fix

The restore fails, and names the last good time, if it has met such damage and no file ends intact where it stands. So it does if a trailer there proves a later file.

To tell a torn append by its size or its zeros was rejected, since other damage has both.

## Tests

`ArchiveReader.DamageOrALostFileAtTheEndIsNotTakenForTheEnd`. That file's helper for checks expected the restore to succeed when all newest files are lost, and now takes its refusal as the finding.

## Cost

If a power cut has garbled the last append of every keeper that had come furthest, the restore needs `--until`. A file that is only cut short still passes.
