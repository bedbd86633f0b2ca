# An old slot skipped writes that no publication had, in silence

## How it showed

An independent test of the change feed found it. A table was written, then published, and an older slot read that publication. It got neither the rows nor an error. PostgreSQL stops there.

## Cause

Such a write left nothing in the feed.

## Fix

While a slot exists, it leaves an *omission*: the table's description and the action, without the row. One rule, `TableDescription::actions_missed_by`, judges omissions and captured changes alike.
A change that 0.3.0 captured counts as older than every publication that it does not list.

| Option | Verdict |
|---|---|
| Refuse every start before the publication was made | It stops whoever makes the slot first and the publication next, with no write in between |
| Remember each table's last write in memory | A failover forgets it, and an unpublished write has no position that a consumer could confirm |
| An omission in every commit | A slot on a side table would give every payment a fourth leaf, and its backlog would grow with the payments |
| **An omission only if a consumer could stand between it and the last** (FL5) | Chosen |

## What is left

Writes that 0.3.0 left out, and a commit that is under way when the only slot is made, needed [another fix](feed-writes-without-an-omission.md).

## Tests

The last three tests in `test/operations/test_backlogs_of_new_publications.py`, and `test_a_backlog_that_is_older_than_its_publication_leaves_no_silent_hole` in `test/operations/test_changing_publications.py`.

## Cost

Every written row looks through its transaction's few omissions, and a connection that writes holds 1.1 kB more. While a slot exists, commits to unpublished tables take part in the feed: a large one delays the stream
for as long as it commits, and a damaged page at the feed's end fails them too. As in PostgreSQL 15, a subscriber that adds a new publication of a busy table must first have confirmed its making.
A backlog of 0.3.0 stops a consumer needlessly if ALTER PUBLICATION gave it a table that another publication had.
