# An upgrade on a full log left no primary

An independent test of the upgrade found it (upgrade-6). For data of 0.3.0 it came with [an earlier fix](repair-expression-changed-its-value.md).

## How it showed

The archive had failed and the log was full. 365 partitions had an index on `substring`. After the upgrade no node could lead, so there were no reads (B2),
and `configure --no-archive` failed for want of a primary.

## Cause

`Primary::open` failed unless it could commit the withdrawal of the indexes, in one transaction for each table.

## Fix

Opening writes nothing. While the upgrade's note says that the records have not been changed, whoever reads them withdraws the indexes in memory
(`sql/catalog/index_withdrawal.h`). A standby does so too, by the note at the position that it reads. The primary stores the withdrawal in the background,
each second until that succeeds, and only then begins the check. The same holds for data of 0.1.0 and 0.2.0.

The log's spare room was no answer, since the records of any number of tables would have had to fit.

## Test

`test/old_data/test_old_expressions.py` opens directories that 0.3.0 left on a full log. Primary and standby must find a row whose stored key is wrong,
and use all indexes again once there is room.

## Cost

A standby reads one more key after each schema change.
