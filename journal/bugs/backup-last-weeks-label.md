# Last week's label on one server stopped incremental backups and expiry

## How it showed

Found by an independent test of the reworked backups. The backup restored, but the other commands failed with "parts of different backups".

## Cause

A restore found outdated parts by their labels, and the catalog by their plans.

## Fix

That of [last week's plan](backup-last-weeks-plan.md). Both ask `is_outdated` about the same identity.

## Tests

`FileFaults`, with `Fault::last_weeks` on three servers.

## Cost

None.
