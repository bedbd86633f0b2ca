# Payments paused for a build that reports had starved, or that bulk changes had put behind

## How it showed

Found by [the working day](../working-day.md) with all jobs at once, where payments waited 7.6 and 12.5 s. It repeats on three workers with 150 reports, 500 inserts a second,
one commit of 200 rows, and a new CHECK that takes 0.4 ms a row.

## Cause

- A task that has computed for 10 ms shares its worker equally with every report. So one long lap made the next far longer. The throttle then paused the payments, and the reports took the time that this freed.
- Bulk work excused lost ground for 30 s after its commit, although the build may need much longer to take it in. No pause of the payments shortens that.

## Fix

At the first setback that counts against payments, the tasks that follow the log and write the rounds become short work, until the build has caught up (WT9 in `writer_throttle.h`).
The scan and the first load still give way. A step now says whether it is mostly of bulk work, and the 30 s count from the last such step (WT8).

| One run each, side by side on a busy machine | Before | After |
|---|---|---|
| The p99 of payments, from when they were due, ms | 8,677 | 165 |
| The longest, ms | 12,103 | 276 |
| The change, which an idle transaction held for 25 s | Given up after 45 s | 26.8 s |

That run had no bulk work, so it shows the priority by itself. The working day on the standard rig has not been timed again.

A cap on the pause was rejected. Writers that really outrun a build must be slowed, or it never ends (OB4), and they still are.

## Tests

`LongLap.TheBuildStopsGivingWayBeforePaymentsPauseAndUntilItHasCaughtUp`, `LongLap.PaymentsDoNotPauseWhileItsStepsAreOfBulkWorkHoweverManyThoseAre` and `Online.AStepTellsWhetherItIsMostlyOfBulkWork`.

## Cost

Reports slow down while a build catches up, and payments share their turns with it.
