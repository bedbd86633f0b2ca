# A restore of an old backup believed forged users

## How it showed

A reading of the code found it. With a label of 0.4.0, and pages in which a user was forged and the head spoiled, the forged user logged in after the restore.

## Cause

Without a head in the label, the restore left nothing with the keepers. The first primary then took a head by any signer, or all rows.

## Fix

If the label names keepers on separate machines and the restore has a key, it leaves an empty head with the keepers. A head in the pages then counts only if that secret or the present one has signed it. Without one, no row counts until `--adopt-users`.

## What is left, and why

A forged head can be told from a true one only by the key that signed it, and an old label does not have that key.

| Case | Why it stays |
|---|---|
| The restore has no key | Every such restore would lose its users, though nothing was forged |
| The cluster ran on one machine | Its storage nodes could read the master secret, and sign anything |
| 0.1.0 and 0.2.0 | They had no head, and their labels do not say where the keepers ran |
| An old head that is true | Nothing in the backup says which head was the last |

The alternative was to admit only the administrator after each such restore. It was rejected. The operator could only say yes, since a forged verifier does not show in `pg_roles`, and every honest restore of an old backup would have locked out the applications.

## Tests

`test/security/test_backups_without_a_head.py`, whose case `separate` fails on 0.5.0 and whose case `one` is expected to fail, and `WitnessQuorum.AfterARestoreWithoutAHeadOnlyTheOperatorsKeysCount`.

## Cost

A backup of 0.3.0 or 0.4.0 from separate machines that is restored under another secret needs a key of its own secret, or `--adopt-users`.
