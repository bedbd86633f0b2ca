# A server with last week's backup of the same name stopped restores and expiry

## How it showed

Found by an independent test of the operator's tools under faults. A repaired server came back with its old `monday`, and every command failed with "are parts of different backups".

## Cause

Any two parts that differed were an error.

## Fix

A part counts as lost if at least as many others hold a later backup of the same cluster under that name.

## Tests

`LostServer.OneThatComesBackWithAnEarlierBackupOfTheSameNameStopsNothing`.

## Cost

None.
