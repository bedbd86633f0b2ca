# A lost slot came back to life, and its stream stopped or had a hole

## How it showed

An independent test of the clients found it, and a review of the design found the same across a failover. A consumer had read more than `max_slot_wal_keep_size` without
confirming it. Once it confirmed, its slot showed as `reserved` with no lag, but later commits never came. After a failover, or once another slot was made, the stream went on with a hole.

## Cause

That a slot was lost was recorded nowhere. Five places inferred it from positions, and they disagreed: storing stopped by the confirmed position, the reader failed only by its own, and a
confirmation lifted the slot over the line again.

## Fix

A slot has a stored `loss`. Every change of the slots goes through `ReplicationSlots::record`, which writes the record first and lets memory follow, and checks that each sound slot
is being stored for. Trees are emptied only after that. The start of a stream and each batch ask one function, `require_changes_after`.

Two mistakes of the same kind went with it. A drop whose record was refused had already forgotten the slot. And a slot that was made anew under its name took its old consumer's position
without a word; a slot knows where it was made, and refuses a start before that.

A start between there and the confirmed position still goes on at the latter. A PostgreSQL subscriber confirms keepalives beyond the position that it stores, so refusing that would stop it.
A slot that 0.3.0 had already revived cannot be recognised.

## Tests

`test_a_consumer_that_reads_without_confirming_gets_an_error_for_good` and `test_a_slot_that_is_made_anew_refuses_the_position_of_the_old_one` in `test/operations/test_lost_slots.py`,
and `FeedRecord.EverySlotOfTheFirstFormatIsLost`.

## Cost

The record has a new format, which 0.3.0 cannot read. A consumer that reads on without confirming loses its slot even while another slot keeps the feed going.
