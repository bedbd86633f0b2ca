# A transaction that was open without BEGIN queued behind its own waiters

## How it showed
Two independent tests, of the limits and of requests in flight. A client sent Execute and Flush under overload. Each later piece waited in the whole line while it held a row, and could get `53000` halfway.

## Cause
`ConnectionLoop` went by the status that the client is told, which is "idle" between an Execute and its Sync.

## Fix
One function says whether a session is between transactions, and also asks whether one is open.

## Test
`QueueTimeout.ATransactionThatIsOpenWithoutBeginDoesNotQueueAgain`.

## Cost
None.
