# A backup with two copies could not be restored without one server's label

## How it showed
The restore said "holds no complete backup", though the other servers had every shard. Expiry removed it as unfinished.

## Cause
A part with a plan and no label made the whole backup unfinished.

## Fix
A restore takes the parts that have labels, if they have all shards. Expiry keeps such a backup for as long as it would a complete
one. It does not count it, because it looks just like one whose command is about to take the other labels back and end anew.

## Tests
`test/backup/test_lost_label.py`, and `ABackupThatLacksOneOfItsLabelsIsRestoredAndKeptForAsLongAsAnyOther`.

## Cost
None known.
