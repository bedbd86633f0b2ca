# A slot went on after a restore or a repair as if nothing were missing

## How it showed

A review of the promises found that the manual only told the operator to drop the slots. A consumer that went on kept rows that the database had lost, and after a restore it
skipped new commits once the feed had grown past its old position.

## Cause

The slots' record did not say which history it belonged to, and a repair writes its table beneath the executor, where nothing is captured.

## Fix

The record names the log's history. That stays the same through power cuts, and changes with a restore; the timeline would not do, since every start of the whole cluster begins one. A primary
that finds another history loses all slots, and continues the feed at least 2^48 bytes further on, so no position of the abandoned history fits a new slot. A record of 0.3.0 names no history, and
counts as restored if the primary that finds it has itself begun the history.

A repair that gives up rows of a published table records the loss of its database's slots just before it commits, and no slot is made in between.

A copy of the directories that is put back, and `release-page --without-proof`, needed [another fix](feed-slot-outlived-an-old-copy.md).

## Tests

`test_a_restore_loses_the_slots_and_a_power_cut_does_not` and `test_a_repair_that_gives_up_published_rows_loses_the_slots` in `test/operations/test_lost_slots.py`.

## Cost

A slot does not know its consumer's publications, so a repair also loses slots that never asked for that table. One that is killed between its two commits has lost them too early.
