# `check-backup` said for ever that a former keeper's files were missing

## How it showed

A review of two earlier fixes tried all 32 ways in which the other keepers' files can divide a log of six groups, with a former keeper's last file lost at two places. In 12 of the 64 cases the repair ended and the check still failed.

## Cause

Packed log is not cut, so a copy may begin just where the former keeper's newest file does. The check took it for a mere second copy, and the repair took it for the successor.

## Fix

The repair goes on with one more file in that case. The check accepts such a copy if it reaches the end of the archive, since nothing can follow it then. It also ignores what a copy has beyond the end of its timeline.

## Tests

`FormerKeeper.ItsLostLastFileShowsUntilOneRoundHasMadeItAgain`.

## Cost

None. No log was lost: a restore had the other copies.
