# One clock that was ahead made expiry remove what `--keep-days` needs

## How it showed

On a machine whose clock was 30 days ahead, `expire-backups --keep-days 7` removed a backup that was seconds old, and exited with 0. A backup
that was taken there was dated 30 days ahead, against all three keepers. Found by the tester of the operator's tools.

## Cause

The days were counted back from the command's own clock. A backup's date was the later of that clock and the keepers', which guards only against one that is behind.

## Fix

The days are counted back from the newest kept backup, unless the command's clock is earlier (BE6). A backup's date is the latest time that two clocks have
reached. The command's own counts only beside a lone keeper's.

The tester of the fix broke its first form twice: a machine that also hosted a keeper counted as two clocks, and a lone keeper that was behind dated the backup by itself.
The tester of the second form made the first count twice again, with one keeper down. With a lone keeper, or two that answer, there are only two clocks, and one date cannot tell which was wrong. The later is taken, as before, so one that is ahead still dates the backup there.
[A later fix](backup-two-clocks.md) puts both times in the label.

## Tests

`test_a_clock_that_is_ahead_does_not_cut_the_days_that_are_kept` and the next in `test/backup/test_one_slow_clock.py`, and `ExpiryPolicy.AClockThatIsAhead*`.

## Cost

Expiry keeps more, by the time that has passed since the newest backup.
