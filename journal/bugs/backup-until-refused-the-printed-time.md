# `--until` refused the time that was printed for a backup

## How it showed

Found by an independent test of the reworked backups. It took a backup while no primary ran, or one of 0.3.0.

## Cause

Commands print the time of the last tick. The restore compared `--until` with the label's upper bound, which is later unless the backup ends on an agreed tick.

## Fix

Between those two times, the restore reads the ticks before the backup's end in the archive, and goes on if an agreed one dates the last change.
Simply comparing with the printed time would be wrong: the label does not say whether its tick was agreed, and if not, the backup may have later commits.
If the archive lacks that log, the restore still refuses, and names a time that it takes.

## Tests

`test/backup/test_printed_time.py`.

## Cost

Such a restore reads one more file of the archive.
