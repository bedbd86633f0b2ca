# A backup that had lost a piece pushed out the last good one

## How it showed
An incremental backup on a base without one of its pieces was reported complete. Expiry kept those two and removed the only one
that could be restored.

## Cause
Both looked at labels only.

## Fix
The catalog compares each label with the listing. A backup counts only if, for each shard, some machine has all its pieces, those of
its bases, and its redo (BE5). A machine whose base lacks a piece takes its part in full (LR2), and the command looks once more at
the end. A label that is damaged on one server no longer stops expiry or the next incremental backup, if the others have all shards.

A file that is cut short counts as missing. The machine that holds a part adds up the sizes of its files, and if that is not the size
in the label, it looks at the end of each.

## Tests
`test/backup/test_missing_piece.py`, `ABackupThatLacksAFileOrRestsOnOneThatLacksAPieceDoesNotCount`, and
`TheNextIncrementalBackupIsWholeAfterTheLossOfAPieceOrDamageToALabel`. For files that are cut short, `NorDoesOneWithAFileThatIsCutShort`
and `ABackupOnTopOfAPieceThatIsCutShortGetsAllItsPages`.

## Cost
Expiry opens every file of each backup, and an incremental backup every file of its bases, twice. That has not been measured at
1.5 TB. Backup servers answer one more call. What is inside a piece is still for `check-backup` to find.
