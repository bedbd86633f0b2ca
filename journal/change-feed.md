# The change feed

A ledger feeds a warehouse and fraud checks, and the tools for that speak `pgoutput`. They must get only durable commits, whole and in order, and
a consumer that stalls must harm nobody.

We chose a transactional outbox. The executor spells each change as its message, and the commit stores those in a tree. Durability, failover,
encryption and backups then need nothing new, and a table that is not published pays one branch for each row.

| Question | Chosen | Rejected without building it |
|---|---|---|
| Where do changes come from? | The executor | Decoding the log, which would cost writers almost nothing. But redo holds parts of rows, large commits and TRUNCATE bypass it, and a decoder would need the schemas of the past. The keepers' log is also short, so it would need an archive |
| What orders them? | A counter of bytes, drawn just before the commit while the locks are held | The log's position, which is known only after the key has been written |
| Where do commits append? | Each worker to a range of its own | One range, whose last leaf all commits would need |
| How do old changes leave? | The feed is a ring of trees, which are truncated | Deleting rows, which doubles the writes. New trees, which a transaction with an older snapshot cannot write to |
| Where does a slot's snapshot end? | Commits to published tables stand still until none is under way, for 20 ms at most | Recording both positions for each commit |

The price is the writers' (see [the figures](../docs/performance.md#partitions-and-the-change-feed)). It misses our aim of 5%, which only
decoding the log could meet.
