# A refused `pg_drop_replication_slot` dropped the slot

## How it showed

An independent test of the change feed found it. With two stores paused the call got `53000`, and the slot was gone afterwards. Making a slot was refused only after 7.8 s.

## Cause

Memory changed before the record, and a commit in doubt was reported as a refusal. Callers also queued for one mutex, whose holders each waited for their own refusal.

## Fix

The record [comes first](feed-lost-slot-came-back.md), and one in doubt is reported as such. Nobody waits for the mutex while the log is cut off.

## Tests

`test_a_drop_that_is_refused_leaves_the_slot` in `test/operations/test_lost_slots.py`.

## Cost

None.
