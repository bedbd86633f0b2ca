# A cancel request was lost between the messages of a pipeline

## How it showed

Found by the tester of the clients, by reading, and then reproduced. A request that came while a Flush waited for the log did nothing, and the
rest of the pipeline ran to its end.

## Cause

Each Parse, Bind and Execute forgot earlier cancel requests, although the connection had not been idle.

## Fix

A cancel request lasts for the client's whole request (`Activity::has_cancel_request`), and fails its next step. It is forgotten after a
query, a Sync or an error, and when the connection has used up all that the client has sent.

## Tests

`Waits.ACancelRequestIsNotLostBetweenTheMessagesOfAPipeline`.

## Cost

None.
