# JDBC hung after the refusal of a Close

## How it showed

Found by the tester of the fix for [JDBC that stayed a reply behind](clients-a-reply-behind.md), which caused it. With `autosave` or `preferQueryMode=extendedForPrepared`,
a transaction closed a result that had a fetch size. If its next statement met a loss of the storage majority, it never returned.

## Cause

JDBC puts the Close of a portal in front of its next request, which here is a simple query. That fix flushed the CloseComplete first, was refused, and skipped to
the Sync. In PostgreSQL a Close cannot fail, so JDBC took the error for the query's, and waited for a ReadyForQuery that never came.

## Fix

A CloseComplete is the same whatever the database holds, and needs no confirmation (O1 in `pgwire/queries/responder.h`).

## Tests

`Confirmation.ACloseIsNotRefused`.

## Cost

None but that a Close by itself does not report an outage.
