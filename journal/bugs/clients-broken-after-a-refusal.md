# After a refusal, connections of psycopg and asyncpg stayed broken

## How it showed

Found by the tester of clients and connectors, at `22bcb8f5`. After one `53000` and with storage back, every `transaction()` of either driver failed on that
connection, and psycopg's `executemany` of the refused text got `26000` for good.

## Cause

A refusal is the error of the first unanswered message, and the drivers' books allow for no failure of two of them. Both count a block as entered before its
BEGIN or SAVEPOINT is answered. psycopg remembers a statement as soon as it has sent the Parse in a pipeline, and we closed statements whose reply was dropped.

## Fix

Replies that only open a block or a savepoint say nothing of the database, and need no confirmation (O1 in `pgwire/queries/responder.h`). That is decided
from the bytes that are about to leave, so anything else among them is confirmed as before.

A statement whose reply was dropped stays, and gives way to a Parse of the same name. JDBC and asyncpg forget such statements, so only the latest 100 stay.

## Tests

`Confirmation.OpeningABlockOrASavepointIsNotRefused`, `Confirmation.AStatementWhoseReplyWasDroppedMayBeRunOrPreparedAgain`, and
`test_psycopg_goes_on_after_a_refusal` in `test/clients/test_refused_replies.py`. `Confirmation.ABeginDoesNotLetOutWhatCameBeforeIt` guards the exception.

## Cost

A client learns of an outage or a failover one statement later. That statement's patience counts from the BEGIN, or from the start of the outage if that is later.
A connection may hold 100 statements that its driver has forgotten.
