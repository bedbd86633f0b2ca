# Commits in doubt

## The problem

When a primary dies, some commits are durable and their answers are not sent. In a trial with four stock pools, 54 commits ended that way, and each application had to find out for itself.
A gateway that outlives the primary still has those requests. If it sends them again, some run twice. If it does not, it can only say `08007`.

Knowing *that* a request committed is not enough. A pipeline's replies wait for the log, so the client has not seen whether its UPDATE matched a row, or what a function returned.
And with several requests in flight, a payment that failed its check must not be run again behind the deposit that followed it.

## What was chosen

Each commit of a gateway's client also writes one row, in the commit's own group. The row has the offset of the client's message that committed, and all replies that the gateway has not acknowledged, in short.
[The link's page](../docs/internals/gateway.md#outcomes) has the rules. Three choices lie under them.

**The `Committer` writes the row.** A Transaction is given a source once, and every group that it commits then has the row: short batches, validated and staged commits, schema changes and procedures.
SQL only says what the answer will be. If it has not said so, the row reads "ran, replies unknown", so a path that nobody thought of gives `08007` and never a second run.
What takes effect apart from its transaction, `setval` and the making or dropping of a slot, writes that row first. A commit that only notifies writes it too.

**Each link has a tree of its own.** Its leaves are then latched by one worker, its keys have four bytes, and expiry is the drop of a tree.

**Expiry needs no clock to be safe.** A missing row means "never committed", unless it was removed. So a tree has a random *era*, which goes into each session's ticket, and a tree that is made again has another.
A clock decides only when to drop one. While the log is too full to make a tree, the link has no era, so its clients can read, and are closed at a failover.

## The options

These were reasoned about, and not built, but for the last two.

| Option | Why not |
|---|---|
| Tell the gateway the commit's position, and compare that with the end of the old epoch | That message can be lost while the commit survives |
| The highest request number of each link | Lock waits reorder commits |
| A token in the group's preamble | We expect it to be some 20 bytes cheaper. But it needs a new format of redo, a scan of the log at a takeover, and log that is kept for absent gateways |
| A ring of rows for each session, each with the replies since the last | The same bytes are logged, and a resumption has to chain rows. One row that grows at its end is simpler |
| One tree for all links | With 64 clients, all workers would latch one leaf at each commit |
| Run the reads among the requests in flight again, and record only writes | A read would see a payment that was sent after it |
| Expire by a time in the ticket | A gateway that was suspended would take a removed row for a request that never ran |
| Record nothing for commits that can join a batch | Planted as a bug. The second seed of the simulation finds it, and the chaos suite found 34 payments applied twice in one short run |
| Read the row from a snapshot | Planted too. It misses a commit that is placed and not yet durable, after a link alone has broken. Seed 109 found it |

## Measured

The log's growth was divided by the commits, with `load_generator` at scale 8192 for three seconds at a time. It includes splits, so a figure varies by some 10 bytes between runs.

| Bytes of log for a payment | Direct | With the offsets as two plain numbers | As built |
|---|---|---|---|
| 64 connections, one in flight on each | 226 | 277 | 263 |
| 16 connections, 16 in flight on each | 227 | 346 | 316 |

The log takes a row's bytes from the first that changes to the last, both old and new. Two changes gave the last column, and were measured only together.
The bytes of the two offsets are now interleaved, so that those which change lie side by side: that is all of the gain with one in flight, where the replies are the same each time.
And a statement's usual replies take one byte instead of three.

The aim was 280 bytes. With many in flight it is missed, since the yardstick's reads lie between the payments, and their rows are logged once when they enter the row and once when they leave it.
Later, rows and their descriptions were packed, and a summary was begun anew only once three quarters of it were needless. Together that gave 304 and 297 bytes in two runs, against 225 directly, and 257 with one in flight, at scale 16384.
That still misses the aim. Each byte of a summary is logged at least twice, since redo has a row's old bytes too. A record without those, for trees that no snapshot reads, would halve the rest.

For the CPU time, two clusters ran side by side, one of them built so that a short commit records nothing. Each had two workers on cores of their own, and 512 connections through a gateway.
Over 50 turns of 0.35 s each, in random order, a commit with its share of the reads took 38.1 us against 36.5 us. The difference was 1.5 us, with a standard error of 0.7. The aim was 1 us.
`perf` puts 1.1 us into making the row, much of it in misses of the processor's cache on the session's own buffers. A direct client pays for the test of a null pointer.

## What the checks found

- An error left at once, and its ReadyForQuery waited behind later commits. A failover in between gave `08007` to the whole pipeline. The simulation found it in 3 of 232 seeds.
- A session that could not go on got its FATAL before the ReadyForQuery of a commit that had been replayed, so the client took that for failed. This was found by reading.
- A lost block forgot its isolation level, so a client that retried with ROLLBACK AND CHAIN went on at READ COMMITTED. This was found by reading too.
- One seed with gateways did not replay exactly. Cancel secrets and session ids came from the system, and their values change the sizes of frames and of redo. We drew them from the environment, and some 40 such seeds then replayed.
