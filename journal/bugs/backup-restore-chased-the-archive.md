# A restore chased the archive of a running cluster

## How it showed

Found by an independent test of the operator's tools under faults. With the newest files nearly full, a restore without `--until` had not ended after 45 s.

## Cause

The reader went on until a round found nothing new. Ticks came faster than a file was read.

## Fix

For each listing of the archive, a file is read to its end once. Asking the keepers first would not have helped with `--accept-archive-end`.

## Tests

`Archiver.AnArchiveThatGrowsFasterThanItIsReadIsNotChased`.

## Cost

None.
