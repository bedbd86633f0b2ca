# An old slot skipped writes that had left no omission

## How it showed

A known issue, left by [the fix that brought omissions](feed-backlog-that-nothing-published.md). A slot read a publication that was younger than a pending write, and got neither the rows nor an error.
That write's commit had been under way when the only slot was made, or 0.3.0 had made it.

## Cause

While there was no slot, a commit with only omissions took no reservation, so the standstill at which a slot begins did not wait for it. 0.3.0 stored no omissions.

## Fix

Every commit that writes to a table takes a reservation.

The first primary after the upgrade records the feed's end and the publications that exist. A stream that starts before that end is refused for any other publication (RP9).
To lose all slots at the upgrade was rejected: it would stop every consumer, also those whose publications never change.

## What is left

Under 0.3.0, "slot, write, publication" and "write, slot, publication" store the same slot, feed and publication. The second must stream, so the first does too, as it did under 0.3.0.
Such a slot lacks that write if 0.3.0 made its publication too. So 0.5.0 [gives up all slots of 0.3.0](../trusting-no-earlier-version.md) after all.

## Tests

`test_a_commit_that_is_under_way_when_the_only_slot_is_made_leaves_no_silent_hole`, and `test/old_data/test_old_slots.py`.

## Cost

Without a slot, each writing commit takes its worker's own latch twice. The first slot waits for a large commit to any table, as later ones did already.
A consumer has to confirm a position after the upgrade before it takes up a new publication.
