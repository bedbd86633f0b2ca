# A gateway's session reported a lost implicit transaction unasked

## How it showed

Independent tests of gateways found it (gateway-1, gateway-3, field-6). psycopg left a pipeline without an exception although its row was gone, or stayed one result behind. A simple query never got its ReadyForQuery.

## Cause

`Connection::greet` sent `40001` as soon as the session was resumed, and began to skip to a Sync. libpq takes an error that nobody asked for as a notice.

## Fix

The transaction comes back as a lost one, and the next statement that does work gets the error. If its Sync comes instead, or nothing for half a second, the connection ends with `40001`, unless the transaction had only read.
[The design](../lost-transactions.md#where-the-connection-ends) says why.

## Tests

`LostTransactions.AnImplicitOneSaysNothingUnaskedAndEndsTheConnectionIfNoWorkFollows`, `.TheSyncOfAnImplicitOneSucceedsIfItHasOnlyRead`, and psycopg's pipelines in `test/clients/test_drivers_under_faults.py`.

## Cost

A failover can end the connection of a client that is between a Flush and its Sync in a writing transaction without BEGIN.
