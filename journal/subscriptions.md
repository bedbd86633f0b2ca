# How does a live database move in?

A dump moved about 2 GB in a minute of downtime, so a ledger that trades had no way in. A hand-written reader of `pgoutput` had already cut over in under a second. The work was in making that exact.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who writes the rows? | An ordinary session, with a prepared statement for each shape of change. They run as a pipeline, so the pages of 256 changes are fetched together | Calling the table's writer directly would save binding, but would be a second owner of checks, triggers, partitions, privileges and the feed (R18) |
| How does libpq wait? | On a thread for each connection, which hands over up to 1 MiB at a time | Our rings have no wait for a foreign socket, and libpq's name lookup and TLS block anyway |
| How is the copy joined to the stream? | Each table keeps the position of its snapshot, and the one stream leaves out what lies before | PostgreSQL gives each table a slot and a worker that catches up. That keeps the stream going during a refresh, at the price of five states |
| How is one large table copied? | In ranges of pages, or of the key from another Spillway, on four streams with one snapshot. Each range commits by itself | One transaction cannot be written by four tasks |
| What does a failover do to that? | The snapshot is gone, so the table is emptied and copied again. That is safe only because it was empty and has refused other writers. Any other table comes in one transaction | Keeping the finished ranges needs a position for each range, and a range of pages cannot be told from a row's key |
| What is the publisher told? | Only positions that are stored here, also when a keepalive has moved it. So a slot that is ahead of us proves a gap | PostgreSQL confirms keepalives without storing them, and its publisher starts at the slot's position without a word if that is later |
| A change of a table that it does not have? | It stops | Passing over it, as PostgreSQL does, loses every change of a table that was renamed at the publisher |
| An error in a batch? | The stream starts again, and commits transactions one by one up to the culprit | A savepoint for each transaction would tax all of them |
| How do both sides get compared under load? | A pause of a moment, in which the subscription is disabled and PostgreSQL takes a snapshot | Stopping at a given position needs no pause, but is a command that PostgreSQL lacks |

The generated test found one wrong row: in a table without a key, `c IS NULL` also matched a composite value whose fields were all NULL.
In one run of two it also found a missing row. PostgreSQL shows an older snapshot an empty table after a TRUNCATE or a rewrite, so the copy now compares the table's file with the snapshot's, and starts again.
Locking the tables before the snapshot was rejected: a waiting TRUNCATE has an id, for which the slot's creation would wait in turn.

## Rates

These are single runs of the yardstick at scale 2048, with PostgreSQL 15, pgbench and a cluster of four workers on the same 12 cores. The cache was 64 MiB, the build had no profile, and other jobs used the same disk.

| What | Result |
|---|---|
| The first copy of 4.4 million rows, or 800 MB | 14 s |
| The same by `COPY`, through one pipe | 21 s |
| PostgreSQL flat out with `fsync`, 7,800 payments a second | The lag stayed under 0.05 s |
| PostgreSQL flat out without `fsync`, 22,000 a second | The lag rose to 2.9 s in 11 s |
| A backlog of 229,000 payments | 22,000 a second |

In the last run the applier computed for 40% of the time: 37% of that in statements, 27% in commits and 21% in asking for pages. It did not overlap its waits for pages and for the log with any of this.
Since then it waits for the log only four times a second while it is behind, and the reader sleeps between reads instead of being woken for each change.
With both, and a quieter machine, the copy took 8.7 s and a backlog went at 30,000 a second. PostgreSQL then did 35,000 flat out without `fsync`, and the lag rose to 1.9 s in 11 s.
What each change gains by itself is not known. During that backlog PostgreSQL's sender used a whole core, and the applier was busy in 87% of the samples, so both are near their limits.
What stands in the way here is the one task. The next steps are to fetch one pipeline while the last runs, and then to share a batch among tasks by key, which needs one commit for several writers.

## Who is the limit?

**PostgreSQL's sender is, or nearly.** So the applier stays one task. `bench/subscription` has the same rig, with files in a tmpfs and a build that has a profile. The machine's other cores were busy, and like runs differ by a fifth.

| Two runs with a cache of 64 MiB | First | Second |
|---|---|---|
| The first copy, s | 6.8 | 5.9 |
| `COPY` through one pipe, s | 11.2 | 10.2 |
| PostgreSQL flat out without `fsync`, transactions a second, of which 80% are payments | 34,500 | 41,900 |
| The longest lag in those 12 s, in s. It fell again under load | 0.28 | 0.43 |
| A backlog, payments a second | 52,200 | 53,700 |
| The same backlog to `pg_recvlogical`, which throws it away | Not run | 39,600 |

| The applier's core during a backlog | Share |
|---|---|
| Statements | 24% |
| Asking for pages | 15% |
| Commits | 12% |
| Reading the stream's messages | 5% |
| The scheduler, and receiving pages | 16% |
| Idle, presumably waiting for pages | 28% |

We had guessed that overlapping those waits would give a third more. But with all pages in the cache the backlog went no faster, at 51,700, and the sender then used its whole core.
It used 64% for the slower applier. Probably its small messages join up behind a reader that holds it back, and are otherwise each sent alone.

| Tried | A backlog over TCP, payments a second | Over a Unix socket | Kept |
|---|---|---|---|
| As before: the reader pauses for 1 ms | 37,000 and 43,600, in short runs | 34,600 | For TCP |
| It pauses for 0.15 ms | | 43,400 | For a Unix socket, which was full within the longer pause |
| It pauses for 4 ms | 44,400 and 46,100 | | No. That is within the noise |
| The pages of 1,024 changes are fetched together, not of 256 | 29,400 and 43,400 | 33,200 | No |
| That, with pauses of 0.15 ms | 36,600 and 38,200 | 50,200 | No. It gains only where the sender is cheap, and few publishers are on the same machine |

A PostgreSQL with more cores can commit faster than its one sender decodes, and then outruns any subscription. That was not measured. Where its sender is cheaper, as with the 66,000 that it gave `pg_recvlogical` over a Unix socket, the applier is the limit.
