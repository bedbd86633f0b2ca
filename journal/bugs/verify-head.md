# `verify` did not check a keeper's file `head`

## How it showed

Left over from [the fix for damaged settings](backup-damaged-settings.md).

## Cause

The file belongs to a higher layer than the storage node, and was read only at a start.

## Fix

The storage role gives the node a check of its own, which `verify` and the scrub call. It compares the file with what the witness holds, and writes it again.

## Tests

`test_verify_finds_and_mends_a_small_file`.

## Cost

None.
