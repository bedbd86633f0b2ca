# Where the manual of 0.3.0 contradicted itself

An independent reading found 20 pairs of statements that could not both be true. Each is settled by what 0.4.0 does. Where a promise and the system disagree, the promise stays,
and the breach is a [known issue](../docs/known-issues.md). Weakening the promise would have been the shorter way, and was rejected.

| | Subject | Settled |
|---|---|---|
| 1 | Materialized views | They exist. The comparison no longer denies that |
| 2 | N3, and payments beside an audit on the standby | A breach |
| 3 | C4, and writers that wait | PostgreSQL blocks them for a foreign key and a partitioned build too, and C4 names both. The rest is a breach |
| 4 | I7, and 32,768 shared rows | [Fixed](bugs/txn-many-shared-rows.md), and a breach while memory is short |
| 5 | M1, and the tail's 1/64 | It comes out of the cache (`give_the_tail_its_share`), as memory.md now says |
| 6 | K5's few milliseconds, and the guide's one | The guide's bound implies K5's. Both stand |
| 7 | Z3, and an old record of the keepers | [Such a record permits nothing now](records-only-forbid.md) |
| 8 | H2, and nodes that end | The watchdog ends a node for a bug. Another history or a manifest that cannot be opened is a directory that the node must refuse (U3). Neither is a fault, a load or an input |
| 9 | W7, and `58030`, `72000` and `XX001` | W7 is about faults of nodes and links. The three have causes of their own: a sort's hung disk, a snapshot beyond its bound, and a quarantined page. All stand |
| 10 | W3 and H3 | The narrow link is a breach. Z5 itself promises the `08007` |
| 11 | Q1, and differences in other documents | [Each is mended, allowed for a reason, or open](differences-that-stay.md) |
| 12 | A new password, and open sessions | They stay on the primary and end on a standby, as privileges.md now says |
| 13 | Spoiled indexes after an upgrade | Fixed: none is searched before its check |
| 14 | `release-page` and failover | Only pages of the catalog and of the list of trees need one, as damaged-pages.md says |
| 15 | Joins that spill | [Fixed in part](bugs/sql-hash-of-the-other-side.md). The rest is a breach of M3 |
| 16, 17 | Figures of latency beside other jobs | They moved to [the journal](working-day.md), with their runs. Late payments are a breach |
| 18 | K3, and a p99 of 0.6 s beside a backup | No commit waits for the backup itself, but both may share a disk. The guide says so, and the delay is listed with those of 16 |
| 19 | 50 GiB of disk, and 256 GiB of history | The disk bounds a snapshot too (I9), as the README now says |
| 20 | U1, and Linux 6.1 | No particular kernel is needed, and U1 no longer asks for one |
