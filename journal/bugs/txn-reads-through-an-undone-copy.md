# SERIALIZABLE forgot what it had read through an index that it then rolled back

## How it showed

Found by the tester of the clients, by reading, and then reproduced. A serializable transaction created an index in a savepoint, found through
it that a day was free, rolled back to the savepoint and booked the day. So did another in between, and both committed. A rewritten table did the same.

## Cause

Reads of a tree that the transaction has made itself are not recorded. For a copy of a committed tree that is right only while the original
is locked against writers, and ROLLBACK TO releases that lock.

## Fix

When a rollback undoes a loaded tree, each tree that the transaction has locked against writers counts as read from end to end
(`Reader::note_reads_of_copies_after`). A transaction that has no snapshot yet has read nothing.

## Tests

`test/sql/test_rollback_to.py`.

## Cost

Such a transaction gets `40001` if it writes and anybody has changed that table since its snapshot, whatever it really read.
