# After a refusal, JDBC with `autosave` stayed one reply behind

## How it showed

Found by the tester of clients and connectors, at `22bcb8f5`. The first statement of a transaction got `53000` while storage was away. From then on the
connection took each reply for that of its next call: SELECTs returned other rows' values, and INSERTs that had thrown were stored.

## Cause

JDBC sends BEGIN as an extended query, its SAVEPOINT as a simple one, then the statement and a Sync. The refusal at the end of the simple query dropped
the replies to BEGIN too. The client took the error for BEGIN's, after which a server skips to the Sync and sends one ReadyForQuery. We sent two.

## Fix

Replies that are waiting when a simple query or a function call arrives are flushed first. If that is refused, the connection skips to the Sync.
So no refusal covers messages of both kinds.

## Tests

`Confirmation.ARefusedStepOfAnExtendedQuerySkipsASimpleOneBeforeTheSync`, and `test_jdbc_with_autosave_stays_in_step` in `test/clients/test_refused_replies.py`.

## Cost

One more write for a client that mixes the two kinds, and one more wait for the log if the earlier replies need it.
