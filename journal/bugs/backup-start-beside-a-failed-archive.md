# Keepers did not start beside a failed archive

## How it showed

Found by an independent test of the operator's tools under faults. With EIO from the archive that their configuration named, each keeper exited with 1.

## Cause

A failure was taken for a wrong flag whenever the flag equalled the setting.

## Fix

Only a flag that has never been the cluster's setting stops a start. `up` makes the archive's directory only for a new cluster.

## Tests

`test_keepers_start_beside_a_failed_archive` in `test/backup/test_archive_setting.py`.

## Cost

None.
