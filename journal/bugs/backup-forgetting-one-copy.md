# One `--forget` freed every absent copy

## How it showed

An independent test of backups found it. The word for a deleted copy removed the log of the original, whose disk was not mounted.

## Cause

The word named only the backup.

## Fix

It names the directory too.

## Test

`test_forgetting_one_copy_spares_another_that_is_absent`.
