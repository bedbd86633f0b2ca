# ALTER TYPE with a volatile USING held the table from the start

## How it showed

Found by comparing the manual with promise C4. `ALTER COLUMN n TYPE bigint USING coalesce(n, nextval('s'))` kept readers and writers out for the whole rewrite.

## Cause

A rewrite must get the same entries whenever it converts a version of a row, so it remembers volatile values under the row's key. A value that was computed from a column
would then have outlived an update of that column. The lock prevented such updates.

## Fix

The value is remembered under the key and a SHA-256 digest of the columns that it is computed from (RC2 in `row_conversion.h`), and the lock has gone.
A digest of the whole row would be simpler, but would draw a new number for each payment to it.

The tester of this fix found that `USING setval('t_id_seq', id)` then gave a concurrent insert an id that was taken. A conversion that calls `setval` therefore still locks from the start.

## Tests

`OnlineBuild.AConversionThatSetsASequenceKeepsItsWritersOut`,
`HeldBuild.AVolatileConversionIsComputedAgainOnlyIfItsColumnsChange` and `OnlineBuild.AVolatileConversionBlocksNoWriterAndLosesNoUpdate`.

## Cost

Rows that are changed or deleted meanwhile leave gaps in a sequence. The temporary tree takes 32 bytes more for each row.
