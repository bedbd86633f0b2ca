# Numbers came twice behind an ALTER that drew some itself

## How it showed

Found by the tester of the fix for [a counter that was replaced during a wait](txn-counter-replaced-during-a-wait.md). It is older than that.
`ALTER TABLE t ADD n int DEFAULT nextval('t_id_seq')` waited behind a report, and an INSERT overtook it. A `setval` in the migration took that
number back, and the next INSERT got it again.

## Cause

If the change had drawn from a counter, `SequenceWatch` took all of the counter's movement for the change's own.

## Fix

`Overtakers` remembers the latest unbroken stretch of the change's own numbers. If that is not all of the movement, it shows where the numbers of others
end, and a `setval` to before there gets `40001`. The change's own last numbers may still be taken back.

TRUNCATE needs no watch. An INSERT that overtakes it has come first and loses its row, so no two rows get one number. sql.md now says so.

## Tests

`test_a_change_that_draws_numbers_itself_is_overtaken` in `test/sql/test_setval_behind_an_alter.py`.

## Cost

That `40001`. A `setval` to `max(id)` gets it only if the last number that another drew is in no row.

## The change's own numbers

A `setval` that takes those back does what it was told, as it does after the session's own `nextval`. PostgreSQL then repeats the very same numbers, which
`test_a_setval_may_take_back_what_its_own_migration_drew` shows. So known-9 is no bug, and refusing it would break migrations that renumber.
