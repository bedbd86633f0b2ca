# A COMMIT that had taken effect ended in `57P01`

## How it showed

Three independent tests found it: of the design, of gateways, and of clients' records. A gateway's session held a session lock, a LISTEN or a temporary table, and committed by Execute and Sync. The primary died before the reply left.
The client got the tag COMMIT and then `FATAL 57P01`. JDBC's `commit()` threw, the manual says to retry, and the row was stored.

The test of gateways also found a relative. A request that was sent right behind the last message of a login committed, and its client was told `57P03`.

## Cause

The outcome of a COMMIT ends with its Execute. Each refusal of a resumed session then chose its own SQLSTATE, and none knew that a request was half answered. The gateway took a request to be in doubt only once it had heard that the login had succeeded.

## Fix

A stream knows whether a commit has been made since its last ReadyForQuery. Both ways to say farewell, that of a session and that of a refused one, pass `answer_last_commit`. If so, it reads the client's Sync and answers it, or else says `08007`.
A `Mark` carries the same fact to the gateway, for its own farewells and for the next primary. During a login the gateway counts one message for each challenge, and is in doubt about anything beyond.

| Option | Why not |
|---|---|
| Let the outcome include a Sync that has arrived already | A Sync may come in a later packet, or behind a Flush, so the other way is needed anyway |
| Note only where the commit's completion ends in the replies. This was built first | A commit that records no replies, as after a SET, has no such offset. That had been taken for too rare to matter, and the test of the fixes met it under load |
| Send no `Mark` between a commit and its Sync | A commit that records no replies would then get `08007` after a Flush, where it now goes on |
| Hold a request back until the login has ended. This was built | It costs such a client a round trip, and turns a payment that could have been answered into a failed login. The reported case also expects the payment to run |

A direct client can still get a tag and then `57P01`, if it is terminated between its Execute and its Sync. So it can in PostgreSQL.

## Tests

`src/pgwire/trunk/farewell_test.cc`, and `ALoginThatIsInterruptedIsInDoubtOnlyIfARequestWasSentBehindIt` and `ACommitThatLacksItsReadyForQueryIsInDoubt` in `src/gateway/gateway_test.cc`.
The simulation's cashiers now hold locks, temporary tables and channels, and take every farewell but `08007` for the failure of all that is unanswered. The planted bug is `farewell-before-the-sync`.

## Cost

One byte in each `Mark`. A session that ends waits up to 5 s for a Sync that its client has not sent.
