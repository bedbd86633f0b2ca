# Requests behind a COPY, or behind a Close in an outage, were never answered

## How it showed

Independent tests found both (flight-3, drivers-4). The last of the prepared requests that arrived with a CopyDone got no answer. Nor did a simple query that followed a refused one and a Close, nor any query after it.

## Cause

A COPY reads from the client without telling the prefetcher, whose count of unseen bytes then cut the inbox within a message. The connection waited for bytes that it had.
In the second case the Close counted as the beginning of a request, so the refusal skipped to a Sync that the client had no reason to send.

## Fix

Before its next message, the connection tells the prefetcher of any read that the responder has made. A Close that begins a request first waits for earlier answers that could be refused.

## Tests

`test_requests_that_arrive_with_the_end_of_a_copy_are_answered` in `test/clients/test_ends_of_requests.py`, and `LostTransactions.AQueryBehindACloseIsAnsweredWithoutASync`.

## Cost

A pipelined Close waits until the reads before it are answered.
