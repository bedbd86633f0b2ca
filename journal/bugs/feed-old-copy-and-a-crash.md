# A crash let in the consumer of an abandoned history

## How it showed

An independent test of earlier fixes found it. A copy of the cluster was put back, and its first primary was killed within a second. A consumer at a position of the abandoned history was let in, and missed a row.

## Cause

The primary lowered each slot's `furthest_sent` in memory, and recorded it a second later. The next one computed it anew from a later end.

## Fix

`ReplicationSlots::open` records it before the first commit of a new timeline. If that commit fails, the primary warns and serves, as after a loss of slots, and the gap lasts until the next record.

## Tests

`test/operations/test_old_copy_and_a_crash.py`.

## Cost

One commit at the start of a timeline, if there are slots.
