# An old disk outvoted a newer backup, and a restore gave the abandoned history

## How it showed

Found by an independent test of the reworked backups. One of two servers was away while the cluster was restored again and `monday` was taken anew. When it was back, a restore gave its old `monday`, and exited with 0.
With three servers the restore failed, though two had the new backup.

## Cause

[An earlier fix](backup-server-with-last-weeks-backup.md) took a higher position for later. Positions go back in another history, and another cluster's part was never outdated.

## Fix

`outdated_parts.h` wants two of three signs: a lineage that includes the other backup, a later time in the label, and more servers. Neither the log nor the number may show the opposite.
Otherwise every command refuses, and names both parts. The labels are compared before the bases are opened, so that a newer part without its base still objects.

The times alone would have settled the reported case too. That was rejected: a restored cluster may run on other machines, with other clocks, and a wrong guess is a wrong answer.

## Tests

`test/backup/test_name_used_again.py`, and `FileFaults` with `Fault::directory_of_another_history`. The reported case expects the new rows from two servers at once, and still fails there.
Ours expects the refusal, and the new rows once the old part has been moved.

## Cost

With one server against one and two histories, the operator must move a part away. Until then that backup does not restore, as in 0.3.0, and expiry and incremental backups in its directory fail.
