# Expiry followed a symbolic link, and destroyed a backup in another directory

## How it showed
With `daily/year-end -> ../vault/2026`, an expiry in `daily` emptied the vault. A link to a newer backup counted towards `--keep`.

## Cause
Only links to a neighbour were left out of a listing.

## Fix
The catalog asks each machine whether a name is a link. Such a backup is never removed, counted or chosen as a base, and it holds no
archived log back (BE5). Its base in this directory is kept. A repository also refuses to mark a link as expired.

## Tests
`test/backup/test_expiry_follows_links.py`, and `ALinkIsNeitherRemovedNorCountedButKeepsItsBase`.

## Cost
Backup servers have one more call, so upgrade them with the commands.
