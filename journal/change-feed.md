# The change feed

A ledger feeds a warehouse and fraud checks, and the tools for that speak `pgoutput`. They must get only durable commits, whole and in order, and
a consumer that stalls must harm nobody.

We chose a transactional outbox. The executor packs each change, and the commit stores those in a tree. Durability, failover,
encryption and backups then need nothing new, and a table that is not published pays one branch for each row.

| Question | Chosen | Rejected without building it |
|---|---|---|
| Where do changes come from? | The executor | Decoding the log, which would cost writers almost nothing. But redo holds parts of rows, large commits and TRUNCATE bypass it, and a decoder would need the schemas of the past. The keepers' log is also short, so it would need an archive |
| What orders them? | A counter of bytes, [drawn as the commit gets its place in the log](bugs/feed-order-was-not-the-logs.md) | The log's position, which is known only after the key has been written |
| Where do commits append? | Each worker to a range of its own | One range, whose last leaf all commits would need |
| How do old changes leave? | The feed is a ring of trees, which are truncated | Deleting rows, which doubles the writes. New trees, which a transaction with an older snapshot cannot write to |
| Where does a slot's snapshot end? | Commits to published tables stand still until none is under way, for 20 ms at most | Recording both positions for each commit |

## The price

Our aim was 5% of the main job, and [flat out it is missed](../docs/performance.md#standbys-and-the-change-feed). These are shares of the workers' CPU time,
from profiles of four saturated workers with all three tables published. Each column is one run.

| Part | Messages spelled by writers | Packed changes, and a latch for each worker | Also an append without lock or descent, and quicker times |
|---|---|---|---|
| Capturing the rows | 3.4% | 1.3% | 1.4% |
| Taking a place, and the write | 2.4% | 1.9% | 0.8% |
| A fourth leaf in the commit, and its splits | 1.8% | 1.3% | 1.3% |
| The sender | 1.8% | 2.3% | 2.3% |
| The loss of rate, as the median of five pairs | 15% | 6% | 12% |

The last row is mostly the machine's other load, since single pairs lay between 2 and 22%. We had guessed that the rate would follow the direct costs, which fell from 9.4 to 5.8%.
It does not. The feed still more than doubles a payment's log, so storage takes a quarter more CPU time and the standby a half more, and on one machine they and the consumer
compete with the primary. The sender also takes all its time from one worker, which serves links for the others. Only decoding the log on another node could avoid these.

### A second attempt

We switched the publication on and off every half second, under three saturated workers on 12 cores of a busy machine, with the files in a tmpfs.

| | Rate, as the median of 36 to 45 pairs |
|---|---|
| Published for TRUNCATE alone, so that nothing is stored | 100% |
| Stored, with no consumer | 92% |
| Stored and sent, before the changes below | 91% |
| Stored and sent, after them | 90% |

So most of the loss comes from storing. A commit's log grows from 273 to 488 bytes, the stores' CPU time for it from 14 to 18 us, and `pg_recvlogical` takes 2.6 us.

Publishing had turned patches into full updates, each field was a call into the library, the sender looked each table up three times for a change, and an append searched its whole leaf.
Mending those gained little. Of a commit's 41 to 44 us, the feed added 1.2 in the SQL layer before and 1.1 after, and 1.5 and 1.3 in the layers below.
The feed had also been missing from the compiler's profile. It is in the training now, which these builds did not use.

Those 2.4 us explain only half of the loss. Functions that have nothing to do with the feed take 8 to 10% longer beside it, with batches of the same size.
We guessed at the cache that all nodes of one machine share. That was wrong: a probe on another core
chased pointers just as fast with the feed as without. The cause lies within the primary's own cores, and we have not found it.

Three further steps were rejected on paper.

| Option | Why not |
|---|---|
| Varints in the headers, and short numbers for descriptions | It saves 45 of the 215 bytes, for a new format |
| Keep the feed's pages from the memory nodes | The list of withheld pages is made for a few, and every backlog would come from storage |
| Carry the changes in the group's preamble, and store only a backlog | It spares the fourth leaf, but not the log, the capture or the sender. A new primary would have to recover unsent changes from the keepers' log |

### Catching up

A batch takes a leaf or two from each worker's range, which is too little for a cursor to read ahead. The sender now starts the fetches of three batches in all ranges at once.
These are commits a second from a backlog of 500,000, with 28 workers and a cache of 32 MiB. Payments add 96,000.

| The backlog is | Before | After |
|---|---|---|
| On memory nodes | 216,000 | 345,000 |
| In slow storage | 120,000 | 309,000 |

## How much a slot keeps

The default limit was first the size of the other data. A small ledger with large disks then lost a slot within minutes, and a large one with little room could fill its disks.
Now the primary asks the storage nodes for their free disk every 5 s while a slot exists. Each answer is divided by that store's share of the shards, and a quarter of the least counts.

| Question | Chosen | Why |
|---|---|---|
| Which free disk? | What is free now, beside the backlog | It needs no guess at what a change takes on disk, and holds for stores that share a disk |
| Before a new primary has an answer? | The most, 128 GiB | A failover must not cost a slot |
| When a disk is almost full? | Still 1 GiB | One store whose disk fills for another reason should not cost a consumer that keeps up its slot. So a store needs a few GiB of room for the rule to protect it |

## How it was checked

In the simulation a consumer copies the wallets in a slot's snapshot, and follows the slot through all faults. The planted bug, a new primary that gives out positions again, was found at seed 5.
On real nodes that bug only tripped the sender's own check, which proves nothing about the checker. So the chaos suite has another, a stream that resumes at the feed's end.

## Lists of columns

An update stores its whole row, so with wallets and merchants published, their profiles were most of a payment's log. A publication can now list its columns.

| Question | Chosen | Why |
|---|---|---|
| What is stored if publications differ? | Each column that one of them has, once. The description says which of those each publication gets, and the sender skips the rest | A change for each list would multiply the writers' work |
| Where is a list that lacks the key refused? | Where the change is packed | No statement can avoid it there. So one that changes no row succeeds, unlike in PostgreSQL |
| Does a publication depend on its columns? | No. DROP COLUMN and ALTER TYPE look through the database's publications | They are few, and a dependency would make DROP TABLE lock and rewrite them |

Scale 1024, four workers on 12 cores, twelve turns of 0.4 s each, with a slot that nobody read:

| Published | Log for a payment, bytes | The primary's CPU time for a transaction, us | Storage's |
|---|---|---|---|
| Nothing | 226 | 32.6 | 10.6 |
| The three tables | 1,251 | 38.9 | 18.2 |
| Payments, and the ids and balances of the others | 428 | 35.5 | 12.8 |

The aim was 400. The varints that were rejected above would reach it, for a new format.

PostgreSQL as a subscriber at first copied no table with a list. It asks for the list in a CASE beside NULL, whose type we had taken to be a plain array, which prints differently.
