# The repair of the archive overlooked a file behind a short second copy

## How it showed

Found by an independent test of the fixes to the archive and to full disks. After a server's disk was replaced, a keeper's first file was not made again.

## Cause

To tell a second copy from a keeper's own file, the repair compared the number of servers with that of the other keepers' files of the same start. Their second copies counted too.

## Fix

It counts keepers instead of files.

## Tests

`test_a_lost_file_behind_a_short_second_copy_is_made_again`.

## Cost

Each round reads those second copies.

## What remains

Three more finds needed [another fix](backup-repair-left-the-archive-thin.md).
