# Last week's plan made expiry remove the base of the backup that it kept

## How it showed

Found by an independent test of the reworked backups. An incremental `tuesday` had the `plan` of an earlier, full one. It restored until `expire-backups --keep 1` removed `monday`.

## Cause

A restore followed the plan in the label. The catalog preferred the file `plan`, and never compared the two.

## Fix

Where a label can be read, its plan counts for every command. The catalog also refuses to make one entry from the plans of different backups.

## Tests

`test/backup/test_name_used_again.py`. `FileFaults` puts each of last week's files in place, and has an expiry that needs a backup only as a base.

## Cost

A listing reads each label twice.
