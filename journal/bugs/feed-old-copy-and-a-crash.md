# A crash let in the consumer of an abandoned history

## How it showed

An independent test of earlier fixes found it. A copy of the cluster was put back, and its first primary was killed within a second. A consumer at a position of the abandoned history was let in, and missed a row.

## Cause

The primary lowered each slot's `furthest_sent` in memory, and recorded it a second later. The next one computed it anew from a later end.

## Fix

`ReplicationSlots::open` records it before the first commit of a new timeline. If that commit fails, as when the log is full, the primary warns and serves reads. Every commit that could add to the feed then makes the record first (RP8).

## Tests

`test/operations/test_old_copy_and_a_crash.py`, and `ReplicationSlots.TheEndOfAnOldCopyIsRecordedBeforeTheFeedGrowsThoughTheFirstAttemptFails`.

## Cost

One commit at the start of a timeline, if there are slots.
