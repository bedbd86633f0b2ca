# A running primary never made way for a copy that was vouched for

## How it showed
Found by [an independent test of elections](log-six-finds-in-elections.md). Copies of all keepers were started with `--trust-disk`, one after another, beside a primary that could not fill them up.
It kept its lease, returned rows that had been given up, and committed nothing.

## Cause
`CommitTracker::has_lost_log_before` counted only keepers without a vote. The operator's word gives one.

## Fix
It goes by the ends of their logs alone. If all end before the durable position, they have lost log, whatever their standing.

## Test
`test_a_copy_that_is_vouched_for_serves_beside_a_running_primary`.

## What remains
The primary stops only once every keeper has answered.
