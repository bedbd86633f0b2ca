# After a refusal of class 53 and ROLLBACK TO, the refused UPDATE was kept and a cursor skipped rows

## How it showed

With storage away, `UPDATE ...; RELEASE s; SAVEPOINT s` got only `53000`. The client rolled back to `s`, sent it again, and
debited the account twice. A refused FETCH lost its rows, and a refused SET stayed in force.

## Cause

Replies that cannot be confirmed are dropped, but their statements have run. The session was rolled back only to its newest
savepoint, which the client might never have heard of.

## Fix

When replies are dropped, the whole transaction fails, with its savepoints, cursors and portals
(`Session::disown_unconfirmed`). Settings go back to what they were at the last confirmed reply.

## Tests

The last three `Confirmation` tests in `src/pgwire/queries/confirmation_test.cc`, and `test/clients/test_refused_replies.py`.

## Cost

A transaction that is refused a reply during an outage of storage cannot go on from a savepoint: ROLLBACK TO gets `3B001`.
