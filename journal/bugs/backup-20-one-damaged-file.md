# One damaged file stopped incremental backups and expiry, or was inherited

## How it showed
Found by the tester of the operator's tools. After one flipped bit in the `plan` of any backup, on one server, every `backup --incremental`
and `expire-backups` in that directory failed. After one in a piece, the next incremental backup succeeded, and failed `check-backup`.
Its fixer found that a damaged label stopped them too, if the backup had one copy.

## Cause
The listing of a directory failed at any plan that could not be read. A base was judged by the names and sizes of its files.

## Fix
The listing takes the plan from the label, or from another part. A backup that damage has made useless is listed as damaged. It is no base,
does not count, and is kept until enough newer ones do. If not even its cluster is known, it stays until somebody removes it.

Before a piece leaves pages to the bases, the copier reads that extent from them as a restore would. If that fails, it fetches all
pages of the extent (PC3).

## Tests
`BackupsAndExpiryGoOnAndInheritNothingAfterDamageToAnyOneFile` damages each kind of file, with one copy and with two.
`AnUnfinishedBackupWhoseOnlyPlanIsDamagedIsKeptAndHoldsUpNothing`.

## Cost
An incremental backup reads its bases from the disk that it writes to, as a restore would, and holds up to one extent for each of its streams
meanwhile. So it still saves room and the stores' work, but takes at least as long as that reading. This was not measured.
