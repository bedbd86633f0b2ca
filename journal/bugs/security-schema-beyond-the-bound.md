# The schema took the primary beyond its bound on memory

## How it showed

Found by the tester of rights and bounds, in two ways. With a cache of 16 MiB, 528 MiB are promised.

A writer created tables of 1,600 columns until it got 53200, and could do so again after each switchover. After five rounds
the primary had 821 MiB. With long defaults it had 1,120 MiB, and a failover took 23 s.

2,000 connections of a reader sat in REPEATABLE READ beside 3,000 tables, and somebody created an index. The primary grew to
2,524 MiB, and the ledger could not log in.

## Cause

A new primary charged the schema that it loaded to nobody, and nothing limited its size.

A session that had to hide a new index copied the list of all tables and their names, and the indexed table too. That cannot be
refused. So did a session with DDL of its own, whenever anybody changed the schema.

## Fix

The schema may take 96 MiB. DDL claims what it adds until its transaction ends, so several cannot pass the limit together. A change
that adds nothing is never refused. The loaded schema counts in the process's budget until its tables are changed or dropped. It
counts only up to the limit, or a larger one from an earlier version would leave no room to log in and drop it.

A session's own schema now lies over the committed one. It holds the tables that the session has changed, and the ids of the hidden indexes.

The tester of this fix found that its estimate was 1.4 times the true size, since it allowed for spare capacity. So plain schemas were refused that had fitted, and clients
that had room before a failover had none after it. No spare capacity is counted now, and the columns of loaded tables count with their names as they are.

Its fixer found that [idle sessions kept whole lists of tables](schema-lists-of-idle-sessions.md).

## Tests

`test/security/test_schema_memory.py`. A schema beyond the limit can only be made by an earlier program, so that case was tried by hand.

## Cost

DDL fails with 54000 at a size that could be reached before. At the limit, so does the renaming of a column that makes a CHECK longer. That is the limit at work: a CHECK is held as text, and
such renames could make the schema many times larger (`test_at_the_limit_only_a_rename_that_adds_text_is_refused`). After a failover, a large schema shrinks the shares about as it did before it.
Its [CHECKs were counted too high](schema-checks-after-a-failover.md) at first.
