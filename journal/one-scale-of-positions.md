# One scale of positions

## The problem

A connector whose slot exists copies the tables, notes `pg_current_wal_lsn()`, and streams from there. That function counted the write-ahead log, and a stream counts
the feed's own bytes. A test that followed such a connector lost 1,100 of 4,000 payments without an error, once the feed had passed the noted number. The usual measure of a slot's lag meant nothing.

## Which scale

| Option | Verdict |
|---|---|
| Give the feed the log's positions | Rejected. A commit's key in the feed is written before its place in the log is known. Lag would count the bytes of all other writes, and stored slots would need a translation |
| Show `FeedLog::settled()`, as `spillway_feed_lsn()` did | Rejected. It includes commits that are not durable yet, so a copy that is taken afterwards can lack them. A standby does not have it |
| Show the recorded end | Rejected. It never skips, but is up to a second old. A stream would repeat rows of the copy, and a client that waits for its own commit to be confirmed would stop too soon |
| **Read the feed's last key in the statement's snapshot** | Chosen. The feed is made of trees, so a snapshot has it like any table. It is exact, and the same code serves a standby |

The read takes one descent for each of the 32 stripes. It runs in a transaction of its own with the snapshot imported, since a long copy would otherwise hold a lock on a tree that is due to be emptied.

## Commits that store nothing

Two kinds of commit do not move the feed: any while there is no slot, and one whose omission was stored a moment before (FL5). Snapshots before and after such a commit show one position.
That matters only to a slot or a publication that is made later.

| Option | Verdict |
|---|---|
| Store every omission | Rejected again. It is the simplest, but a slot on a side table would give each payment a fourth leaf, and its backlog would grow with the payments |
| Let a snapshot's position stop before trailing omissions | Wrong. A published commit can overtake one that stores nothing, and the position must pass the former |
| Store a mark with CREATE PUBLICATION, at which the reader fails | Wrong. The consumer can confirm positions before the mark, and then gets through when it tries again |
| Always begin a slot one byte further on | Rejected. Clients that ask IDENTIFY_SYSTEM, make a slot and start at the answer would fail even on an idle database |
| **Remember the last position at which a commit stored nothing, and begin each slot and publication beyond it** | Chosen (FL6, RP9). The record keeps that position for each new publication, so a consumer is refused before it can confirm anything |

While a slot or a publication is being made, every omission is stored, and the maker first waits for the commits under way that store nothing. A new primary assumes that there was one at its end.

## Keeping pace with the log

At first the position counted only what the feed stores, so it stood still without a slot, and nearly so under writes to other tables. That was a wrong guess about its users.
A test that wrote to an unpublished table until the position had risen by 1 MiB never ended, and wrote 47 GB. A monitor of the log's rate would have shown zero.

| Option | Verdict |
|---|---|
| Let each commit that stores nothing move the end | Rejected. A snapshot could not read that position, since no key holds it |
| Skip only while no slot has a backlog | Rejected. One stored omission is a backlog |
| Skip, and let skipped bytes count towards `max_slot_wal_keep_size` as in PostgreSQL | Rejected. A slot on a side table would be lost to the payments' log |
| **Skip once a second by what the log has gained on the feed, and record each segment's skipped bytes** | Chosen (RP10). Only reasoning compared these |

A database that never had a slot has no record, and should not write one each second. It shows the snapshot's place in the log, and its first record begins 4 GiB beyond that.

## What it costs

- A commit that stores nothing counts itself in its stripe, under the latch that it already holds.
- Making a slot, CREATE PUBLICATION while a slot exists, and IDENTIFY_SYSTEM each commit one more record.
- The refusal can be needless, since a commit just before the snapshot cannot be told from one just after it.
- While other tables are written, the feed's record is written once a second.

## Tests

`test/operations/test_feed_positions.py`, and `ReplicationSlots.TheirPositionsRiseWithTheRowsThatASnapshotShows`.
