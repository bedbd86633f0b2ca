# The change feed

A ledger feeds a warehouse and fraud checks, and the tools for that speak `pgoutput`. They must get only durable commits, whole and in order, and
a consumer that stalls must harm nobody.

We chose a transactional outbox. The executor packs each change, and the commit stores those in a tree. Durability, failover,
encryption and backups then need nothing new, and a table that is not published pays one branch for each row.

| Question | Chosen | Rejected without building it |
|---|---|---|
| Where do changes come from? | The executor | Decoding the log, which would cost writers almost nothing. But redo holds parts of rows, large commits and TRUNCATE bypass it, and a decoder would need the schemas of the past. The keepers' log is also short, so it would need an archive |
| What orders them? | A counter of bytes, drawn just before the commit while the locks are held | The log's position, which is known only after the key has been written |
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

## How it was checked

In the simulation a consumer copies the wallets in a slot's snapshot, and follows the slot through all faults. The planted bug, a new primary that gives out positions again, was found at seed 5.
On real nodes that bug only tripped the sender's own check, which proves nothing about the checker. So the chaos suite has another, a stream that resumes at the feed's end.
