# `--keep 010` kept eight backups

## How it showed

Found by an independent test of the libraries that Spillway rests on. Two of ten backups were removed.

## Cause

CLI11 reads a leading zero as octal.

## Fix

Every flag with a whole number goes through `as_decimal`. That includes `release-page --page`, which did not use `add_count`.

## Tests

`test/backup/test_numbers_in_flags.py`, which finds the flags in `--help`.

## Cost

`0x10` and `+5` are refused.
