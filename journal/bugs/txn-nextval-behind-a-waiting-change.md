# A change that waited for an idle transaction kept every nextval out

## How it showed

Found by the tester of the fix for [sequences](txn-12-sequences.md), which had caused it. While DROP TABLE, TRUNCATE RESTART IDENTITY or the
drop of a serial column waited for an idle reader, `nextval` hung.

## Cause

The change took the sequence's lock first, and kept it while it waited for the table. DROP COLUMN kept it through a rewrite too.

## Fix

`Transaction::lock_tree_before_dropping()` takes the table and its sequences together, and waits for long only while it holds none of them.
With a sequence in hand it waits 40 ms for the rest, and then lets go. DROP COLUMN asks for both at its end.

## Tests

`SequenceUsers.ADropThatWaitsForAnIdleTransactionLetsOthersDraw`. `SequenceUsers.ADropEndsBesideOverlappingReportsAndDrawers` shows that
letting go does not starve the change.

## Cost

The 40 ms double each time that the change has had the table but not the sequence, and then the sequence but not the table. So beside reports
that always overlap, `nextval` can wait about as long as one of them lasts.
