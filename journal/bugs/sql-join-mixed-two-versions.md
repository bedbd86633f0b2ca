# After a wait, a join went on with a mix of the old and the new row

## How it showed

Under READ COMMITTED, `UPDATE transfer t ... FROM account a WHERE a.id = t.src OR a.id = t.dst` waited for a change of `src`, and then passed
over a transfer that matched before and after. So did DELETE and FOR UPDATE, which could also return a pair twice. And the stale LATERAL value
of [sql 6](sql-06-stale-lateral.md) came back if the row's first pair was gone. Found by the tester of SQL's answers; `8dac77e` does the same.

## Cause

Locking a row reads its latest version into the slots that the scan had filled, and nobody put the scanned values back. The join beneath
was still in the middle of that row. The second part of an OR then judged by the new value what the first part had given for the old one.

## Fix

`ScannedVersions` keeps the scanned columns, and puts them back before the input is asked for its next row (LR4), for FOR UPDATE, UPDATE and DELETE.

The tester also saw that a subquery is evaluated anew for the changed row, where PostgreSQL tries only the inner row that the old version had
matched. That is left as it is, and docs/sql.md now says so: ours is the answer that the statement gives without the wait, while PostgreSQL's depends on its
plan, and changes a row that fails the NOT EXISTS.

## Tests

`test/sql/test_joins_after_a_wait.py`.

## Cost

Two copies of a row's values in memory for each row that a scan locks. It was not measured.
