# A refusal closed held cursors that it had nothing to do with, and leaves a refused unlock in effect

## How it showed

An independent test of pipelines found both (flight-8). A refused `SELECT 2` closed a cursor WITH HOLD that an earlier transaction had committed. And `pg_advisory_unlock` got `53000`, although the lock was gone.

## Cause

A refusal closed all cursors, since nothing recorded which of them the dropped replies were about. A session lock is released at once, and the return to the earlier profile takes none again.

## Fix

`Cursors` notes each held cursor that has been declared or read since the last answer, and a refusal closes only those.

The unlock is still open. Neither way out was built. Holding the lock until the reply is confirmed would make `unlock(1)` and then `lock(2)` in one request deadlock where PostgreSQL does not.
Taking it again cannot undo that another session has held it meanwhile, and a program that ignores the error of its last unlock would then keep the lock for good.

## Tests

`LostTransactions.ARefusalClosesOnlyTheHeldCursorsThatItsRepliesWereAbout`. `test_a_refused_unlock_leaves_its_lock` in `test/clients/test_refused_replies.py` is expected to fail.

## Cost

A request that uses a held cursor is answered before the next one runs.
