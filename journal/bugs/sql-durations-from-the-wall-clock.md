# After the wall clock was set back, `status` hid a blocker, and a dead client kept its locks

## How it showed

Found by the tester of the operator's tools, who set the primary's clock back by an hour. Found by its fixer, by reading: a step also showed in the
age of the oldest transaction, in the slow log and in `pg_stat_statements`.

## Cause

A session kept only wall times, and the monitor subtracted them. A statement that began "in the future" was too young to be looked at.

## Fix

AC4 in `activity.h`: a session keeps monotonic instants beside the times that it shows, and every duration comes from those. The other
readers of the wall clock were checked. They stamp or compare dates (the archive, backups and their expiry, seals, the ceiling of epochs), and time no wait.

## Tests

`test/operations/test_wall_clock_steps.py`.

## Cost

One more reading of a clock wherever a session read the wall clock, and 24 bytes in each session. The effect on throughput was not measured.
