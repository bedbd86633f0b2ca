# A restore stored an encrypted backup in the clear, and `check-backup` passed an archive whose key was missing

## How it showed

An encrypted cluster was backed up to backup servers. `spillway restore` without a key succeeded, as the guide said it would, and `grep` found the rows in each new node's file of pages.

`check-backup --from-archive` said that the archive went on without a gap, although it had no key for the later part. `restore` with the same flags failed. So nobody would have learnt of a lost key before it was needed.

## Cause

A backup server decrypts what it sends, so the command needed no key of its own. The check asks the archive for no records, and checksums cover what is stored, so it never unwrapped a key.

## Fix

A restore that has no master key asks a backup server whether that has one, and refuses if so. Any key will do, so a restore can still change it.
The reader of the archive, which both commands use, unwraps the key of each chunk that it passes. The archive's repair and expiry still need none.

## Tests

`EncryptedBackups.NoneIsRestoredInTheClear`, and two more lines in `EncryptedBackups.EachTimeRestoresWithTheKeysOfThatTime`.

## Cost

A plain backup on servers that have a key is restored only into an encrypted cluster. To ask the backup instead of the server would miss an archive that was encrypted after the backup.
