# A verdict on each listed difference from PostgreSQL

A difference may stay if PostgreSQL's manual leaves the outcome open, if PostgreSQL does the same, or if it is only `0A000` or an error that can be retried.
Any other is a bug, and is called open here. The verdicts of "stays" come from reading, and were not run against PostgreSQL again.
Those of privileges, the feed, views' row types and temporary tables are in [bug-outcomes.md](bug-outcomes.md).

## Mended

| Difference | Where |
|---|---|
| Foreign keys were checked before all AFTER triggers | [sql-trigger-that-supplies-a-parent](bugs/sql-trigger-that-supplies-a-parent.md) |
| EXCLUSIVE let new children in | [txn-exclusive-lock-and-new-children](bugs/txn-exclusive-lock-and-new-children.md) |
| FOR KEY SHARE of a parent waited for any UPDATE | [txn-key-share-behind-an-update](bugs/txn-key-share-behind-an-update.md) |
| Over 32,768 shared rows blocked others | [txn-many-shared-rows](bugs/txn-many-shared-rows.md) |
| DETACH's owner, `lastval`, `pg_stat_statements`, the upsert across partitions, FETCH in a loop that does not commit | [sql-five-small-differences](bugs/sql-five-small-differences.md) |

## Stays

| Difference | Reason |
|---|---|
| known-14: which operand, row, output or side of a join fails first; an unknown regclass or sequence that no row needs | The order of evaluation is left open. The last is arguable, since PostgreSQL reads such a literal as it parses |
| known-15: which of 1.0 and 1.00 is kept; the last digit of a moving sum of floats | Left open |
| known-15: the type modifier of CASE, COALESCE, USING and `unnest` | Left open, and the values are the same |
| known-17: the order of writing entries of WITH; sorted lookups of UPDATE with FROM | Left open |
| known-17: a cursor WITH HOLD computes its rows at DECLARE | When a cursor computes is left open |
| known-17: AND CHAIN keeps the isolation level after a failure | PostgreSQL's manual says so too |
| known-18: `40001` after a wait, for a moved key, a subquery, an outer join or `ctid`; strict SERIALIZABLE | Can be retried |
| known-19: gaps in sequences after a restart, a failed statement or a rollback of ALTER SEQUENCE; a `setval` that stays | Gaps are allowed, and neither `nextval` nor `setval` is promised to roll back |
| A `setval` that goes back beside DDL | `40001` or `0A000` |
| known-20: DO NOTHING does not wait for a change of other columns | The result is the same |
| known-22, known-23: `40001` for a STABLE function beside a new index, or a snapshot older than a table, a rewrite or a partition | Can be retried |
| known-22: `23503` if a BEFORE trigger skips a row of a cascade | PostgreSQL's manual warns that it leaves an orphan, which N5 forbids |
| ALTER TABLE needs the owner of each partition that it reaches | PostgreSQL checks each as it recurses |
| No NaN in a numeric; LATERAL out of a FULL JOIN; the kinds of partitions that we lack | `0A000` |
| A standby shows the end of a sequence's block, and its advisory locks are its own | PostgreSQL does the same, with a smaller block |
| known-10: literals and sequences that an earlier version's ALTER TYPE changed | [The original was not stored](no-table-rows-in-definitions.md#what-cannot-be-mended). The README lists it as a limit |
| known-21: the text of `pg_get_viewdef` | Its form is left open, and it means the same |

## Open

None of these has had an attempt, unless its file says so.

| Difference | What it takes | Test |
|---|---|---|
| ROW SHARE is taken as ROW EXCLUSIVE, so FOR UPDATE waits for a holder of SHARE | A lock on a row needs the engine's mode `write` | None |
| known-20: a few statements pass that PostgreSQL refuses, or get another code. Some views, repeated subqueries and DDL beside a cursor are refused | A rule for each | None |
| known-21: the catalog lacks operators, casts, aggregates, system columns and counters | Features | None |
