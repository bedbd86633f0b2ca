# A statement that asyncpg had prepared for later kept its table locked

## How it showed

After asyncpg's `prepare()`, an `ALTER TABLE` of the statement's table waited until that connection was next used. With
`idle_in_transaction_session_timeout` the connection was ended instead. And when the statement ran at last, `now()` was the
time of its preparation. None of this happened before [Parse took locks](txn-01-columns-under-old-names.md). PostgreSQL also
keeps the lock and the time, but not the timeout.

## Cause

`prepare()` sends Parse, Describe and Flush, and no Sync. Parse now begins a transaction, and nothing ended it.

## Fix

If Parse has begun a transaction and nothing else has happened in it, the connection ends that transaction once the client has
been silent for a second. Nothing is lost by that: Bind begins another, and checks the statement's columns again.

## Tests

`test/clients/test_asyncpg.py` has the lock, the time and the timeout. `src/pgwire/queries/connection_test.cc` shows that a
transaction which has done more than parse is not ended in this way.

## Cost

A client that pauses for over a second between Parse and Bind, outside `BEGIN`, can get `0A000` if the statement's columns
change meanwhile. It then prepares the statement again, as for any that it has kept.
