# After a schema change, clients got the values of one column under the name of another

This is txn 1, sql 7 and promises 1, which were found separately.

## How it showed

A migration turned `(id, debit, credit)` into `(id, credit, debit)`. A driver that keeps its statements went on reading
`SELECT *` by the old description, with no error. So did a statement that was never prepared, if it waited for the
migration's lock. If the types changed too, that statement failed with `0A000`, where PostgreSQL answers.

## Cause

A statement that was planned again was checked only for the types of its result. And its tables were locked at Execute,
after its rows had been described.

## Fix

`same_columns` compares names as well, also for a FETCH. Parse and Bind lock the tables, through
`SessionState::plan_and_lock`, and Parse begins the implicit transaction that holds the locks until Sync. They take the
mode that Execute needs, since a later upgrade could deadlock with the end of an index build. The exceptions are
statements that will not write: EXPLAIN without ANALYZE, and any in a read-only transaction, now lock only for reading.

## Tests

`PlanCache.APreparedStatementNeverGivesOneColumnUnderTheNameOfAnother`, the two `ExtendedQuery` tests of statements that
wait for ALTER TABLE, `Session.AStatementThatCannotWriteDoesNotHoldUpAnIndexBuild`, and the cases with real drivers.

## Cost

As in PostgreSQL, a client that sends Parse and Flush but no Sync is in a transaction, and delays changes to those tables.
asyncpg's `prepare()` does that until its connection is next used. A prepared statement gets `0A000` after one of its
columns is renamed. Each statement of a payment looks once more at a table lock that it holds. Prefetching is unchanged,
since it runs ahead of Parse and Bind and takes no lock.

In a profile of `sql_bench`'s `pay/prepared`, the functions of the session and of table locks rose from about 4.3% to 5.6% of
the samples. On a busy machine, five alternating runs gave 7.9 to 9.8 us of CPU before, and 6.8 to 10.1 after.
