# Folding a large commit without its locks

**In short.** A large commit now releases its locks as soon as it has its place in the log. The overlay that holds its
rows is folded into the table by a task that locks nothing, and a writer that comes to such a row first moves that one
row itself. This overturns a part of [commit and recovery](commit-and-recovery.md).

## Problem

The committer used to keep its locks until the overlay was folded, and left them to a background task if the log had no
room for that. With a log of 64 MiB, a table of 30 MB and stalled flushers, `BEGIN; ALTER TABLE ...; UPDATE ...; COMMIT`
was acknowledged, and then a `SELECT` by key hung for as long as the stall lasted. P4 says that reads go on and that
writes are refused. No test had asked what *other* clients see while a fold is stuck; the one test of a stuck fold
asserted that the locks were still held.

Two more faults had the same root. After a failover the new primary did not know which rows were locked, so it locked
them all, and an unrelated INSERT waited for the whole fold. And a refused fold began again from its first row, which
uses up whatever room the log has regained on rows that are already in place.

## Options

Only the last was built.

| Option | Trouble |
|---|---|
| Reserve the fold's log space before committing | A commit may be larger than the whole log |
| Keep the locks, but weaken the exclusive ones, and let a waiter fail when its blocker is a stuck fold | It meets P4, but adds a special kind of lock holder. A slow fold would still block writers for minutes at full size, and a failover would still lock the table |
| Let commits write through to the overlay | Erasing a row that is only in the overlay leaves no trace in the base, so snapshot isolation and serializable validation would both have to learn about overlays |
| **Move a row out of the overlay when it is locked** | Chosen. It keeps the old invariant, that under a row's lock the base is the whole truth, so no isolation rule changes. A write to such a row costs two more small groups, once |

The fold and a writer can now race for a row. A mutex for each overlay would be held while its owner waits for log space,
so a hundred writers behind a slow flusher would wait one after another. Instead the fold is optimistic: a writer notes
the lowest key that it has moved, and the fold's group is refused, under the log's latch, if that key lies in its batch.
Each key is moved at most once, so the fold always ends.

## What went wrong on the way

The first version marked the tree as settled and then took the fold off the list that writers consult. In between, one
writer could change the base without a look at the overlay, and the next could move the overlay's stale row over that.
It was found by reading, and the two steps now come in the other order.

## How it is tested

`src/txn/trees/overlay_folder_test.cc` stops a fold with a full log, and lets eight writers race with one. The race fails
when the check on moved keys is taken out. `test/operations/test_back_pressure.py` runs the statements above on a
cluster; it fails on the old code with and without the ALTER.
