# A client that had closed its connection kept its locks and committed, if its statements were short

## How it showed

The independent test of requests in flight sent 160 statements of 50 ms as one transaction, and closed. The row stayed locked for another 7.6 s, and the transaction committed (X3).

## Cause

The monitor looked for a client that had gone only once one statement had run for 250 ms.

## Fix

It also looks if a session's transaction is over 125 ms old and has been at work lately. It ends the session if the client had gone at the look before too, in the same transaction.
Ending it at the first look would have been a race for a client that sends its COMMIT and closes at once. Counting the time since the session was last idle would have missed a batch that is longer than the buffer for its messages.

## Tests

`test_a_transaction_of_short_statements_ends_with_its_client` in `test/operations/test_endings.py`.

## Cost

Two system calls, four times a second, for each such session. A payment costs nothing more.
