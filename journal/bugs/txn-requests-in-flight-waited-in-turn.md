# Without a storage majority, requests in flight each waited 3.9 s in turn

## How it showed

The fifth transaction of a pipeline got its `53000` after 18 s, where 5 s are promised (W5). Three runs of the chaos suite showed it (known-38, known-112), and each time it was put down to the checker.

## Cause

Answers that are deferred are refused together. But an error or a Flush ends the deferring, and the next request then began a wait of its own.

## Fix

Just before the answer to a refused request leaves, the connection looks whether its client has sent more (O7 in `responder.h`). If so, and storage is away, those requests count their patience from the start of the outage.
Once that has run out they fail before they run, so that no wait for a lock, a page or a counter begins either. BEGIN, ROLLBACK and housekeeping still run, or the statements of a block could each commit alone when storage returns.

An earlier attempt shortened the wait of whatever followed a refusal. That also took the patience of a prompt retry, which cannot be told from a request in flight once the refusal has left.

## Tests

`InFlight.RequestsBehindARefusalDoNotWaitAgainButARetryDoes`, which takes the place of a test that was deleted with that attempt.

## Cost

While the keepers' disks hang, a read that is in flight behind a refused request is refused too, although it might have been served.
