# May a gateway answer a Parse?

**Yes, with the bytes that the primary has just given to another client, and under a lease of 200 ms in which the schema and the rights stay as they are.**

## The problem

pgbench prepares each statement in a round trip that holds up its whole thread. The main job has eight, and under load each takes as long as a payment.
Between machines 2,048 clients spent 45 s on that ([gateway.md](gateway.md#what-stands-in-the-way)), and most of a short run on one machine went the same way.

## The options

Only the last was built.

| Option | Found |
|---|---|
| Say ParseComplete at once, send the Parse on, and report an error at the first Bind | It needs no lease. But an error comes late, and a Describe after a migration could give the old columns. N10 promises the answers of a direct connection |
| The primary tells gateways to forget at each DDL | A client that runs DDL directly and then prepares through a gateway races that message. To be exact, DDL must wait for every gateway, also for one that is cut off, and that is a lease again |
| Send the request on, and swallow the primary's replies | The primary may still refuse it, for memory or its queue, and the two ends would then disagree on the offsets of replies |
| A lease, and a private message in the stream that cannot fail | Chosen. The message is ordered, kept and sent again as all bytes are. The session takes the definition as a resumed one does, so no rule was written twice |

A lease costs DDL up to 220 ms, once, and only while at least three clients prepare the same statement within moments. The length is a guess: it must be several round trips of an overloaded primary, or every answer would come too late to be used.

## What is left out

- **A Parse within a transaction.** It takes locks, and may see the transaction's own DDL and settings. pgbench prepares there if its script has no pipeline.
- **The unnamed statement.** It would halve the round trips of drivers that describe before each query. But a commit does not record the unnamed statement, so more sessions would lose it at a failover.
- **A Parse that ends with Flush,** as asyncpg's does. It opens a transaction.

## Measured

pgbench ran the main job with 4,096 clients and four threads for 7 s, of which it spent 2.2 to 2.4 s logging in. [The rig](calls.md#how-it-was-measured) was noisy, and the two programs ran in turn.

| | Before | Now |
|---|---|---|
| Transactions a second, over the rest of the run | 15,900; 19,500 | 45,500; 36,800 |
| Parses that the gateway answered, of about 32,000 | | 29,800; 29,200 |

The newer program also had [the other changes](calls.md#what-each-change-gained), which give about a fifth with 512 clients. Between machines the gain should be larger, but was not measured.
