# Who hears that a transaction is lost

## The problem

Spillway can lose a transaction and keep its connection: a gateway resumes the session on a new primary, or the cluster refuses a reply for want of a storage majority, log space or a turn. PostgreSQL has neither.
0.5.0 reported the loss once, to whatever came first. Independent tests with stock drivers showed that this is often a DEALLOCATE, SAVEPOINT or SET of the driver's own, whose error no application sees.
With 24 clients of DBD::Pg, each of four failovers lost payments that had been reported as committed.

## The options

| Option | Verdict |
|---|---|
| End the connection at every loss | Safe, and what PostgreSQL does. It gives up N11 and W11, which keep thousands of connections through a failover or an overload. Not built |
| Repeat the error for every statement until ROLLBACK | Not built. It does not help, since DBD::Pg sends that ROLLBACK by itself as soon as it sees the status `E` |
| Let housekeeping succeed, and keep the error for work or the commit | Chosen. `TransactionLoss` owns it, for failovers, refused replies, a full log and `queue_timeout` alike. Before, each had a mechanism of its own |

A statement's kind is judged by its first word (`statement_kind.h`), because a refusal may come before it is parsed, and a skipped one never is. A prepared payment is judged so only while a loss, a refusal or a cancel request is pending.

## What the first version missed

`make driver-test` stops eight programs on six drivers before each of their messages, and lets them meet a failover or an outage there. The first version passed 14 of its 16 tests.

- **psqlODBC committed half a payment at four places in an outage.** It sends `RELEASE s; SAVEPOINT s; INSERT ...` as one query. The refusal dropped all three replies, so the driver took its SAVEPOINT for failed, and rolled back by itself.
  It then reported `53000`, which unlike `40001` does not say that the transaction is gone. The replies up to a leading SAVEPOINT now stay. The driver then tries ROLLBACK TO, and its transaction stays failed.
- ActiveRecord drops a connection whose ROLLBACK TO fails, and raises that error with ours as its cause. That was the test's fault, which looked only at the outer one.

The first version also let COMMIT answer ROLLBACK once a statement had had the refusal, as in any failed block. A second independent test showed that PDO hides the error of a SELECT of its own, and takes that tag for success. No list of statements can be complete, so COMMIT always fails.

A tester who was given the merged change found four more (break-1 to break-4). Three were new with it:

- After a failed Parse, the failed block of a skipped BEGIN counted as a transaction that had only prepared. A second of silence ended it, and a skipped COMMIT then failed a check and stopped the primary.
- Since COMMIT always fails, the COMMIT AND CHAIN of a refused block chained nothing, and split the next transaction.
- CLOSE did nothing in a lost transaction, although held cursors had just begun to outlast a refusal.
- A Describe of housekeeping still waited for the log.

## Housekeeping behind a request that may yet be refused

A SET that runs while an earlier read waits for the log is undone if that read is refused, since the session goes back to one earlier profile.

| Option | Verdict |
|---|---|
| Apply the SET again to the earlier profile, from the difference between two profiles | Wrong if the refused request had set the same value, since there is no difference then. Not built |
| Defer no answer that could be refused | The answers within a transaction would wait for the log while it holds a hot row. Not built |
| Let housekeeping outside a transaction wait for the earlier answers, unless the last of them is a commit | Chosen. A refusal that meets a commit ends the connection anyway, so pipelines of payments never wait |

## Where the connection ends

| Case | Why it cannot be kept |
|---|---|
| A transaction without BEGIN had effects, is lost, and its Sync or a housekeeping query comes next | An error as the only answer to a Sync leaves psycopg one result behind for good, and one for housekeeping is hidden |
| The same, and the client is silent for half a second | See below |
| SET ROLE is refused outside BEGIN, with no work behind it | Its success says that the role exists and may be taken, so it must be confirmed. A pool that hid the error would lend the wrong role |
| DISCARD ALL is refused | As before |

The second case is a judgement. Waiting for the Sync would keep the connection whenever work comes next, however late, and that was built first. But libpq takes a `FATAL` that answers a Sync for an ordinary result, and has not yet read the end of the stream.
psycopg then raised `40001` rightly, and raised again when the application left its `with connection:` block, which failed the reported case. Ending every such connection at once passes that case, and fails another, in which a query follows at once.
So a client has half a second to send work. A transaction that has only read has no such limit, and its Sync succeeds.

## A BEGIN that does not run

Sparing BEGIN in each check had been tried twice, and each time another step or another cause was found. `SkippedMessages` looks at the outcome instead: if the messages that did not run would have left a block open, it opens a failed one.
That differs from PostgreSQL for `SELECT slow(); BEGIN` under a timeout, which ends in a failed block here.
The first version forgot that AND CHAIN is a BEGIN too. A COMMIT AND CHAIN that such a failure stops leaves a failed block, with its modes.
