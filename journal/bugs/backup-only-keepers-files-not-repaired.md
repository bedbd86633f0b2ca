# The only keeper did not make its files again

## How it showed

An independent test of backups found it. With one keeper and three backup servers, replacing two servers' disks in turn lost the log.

## Cause

The repair copied only from other keepers' files.

## Fix

A keeper's own second copies are sources too, and AP5 keeps its log on two servers.

## Tests

`test_the_only_keeper_makes_its_files_again`.

## Cost

None.
