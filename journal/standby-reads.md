# Reads on a standby

## The problem

A standby had a current pool and idle cores, and answered nobody. Reports and audits took the primary's cores and its cache. A ledger has no use for a replica that may lack
the payment which was just acknowledged, so its reads must be as fresh as the primary's (N3).

## Choices

| Question | Chosen | Rejected, by reasoning alone |
|---|---|---|
| How does it know that it is fresh? | One question to the primary for all waiting reads, as in PolarDB-SCC and Raft's read index | A lease for the standby, which makes commits wait for it. Asking a majority of the keepers, who do not know what is durable |
| Where does the missing redo come from? | With the answer, up to 512 KiB | From the keepers alone. After a lone commit they learn that it is durable only with the next message, and the standby reads them every 5 ms |
| What keeps a reader from half a split? | Nothing. A page says which keys it has, so the reader notices, waits for that step of replay, and descends again | Latching whole groups, which would end parallel replay by page |
| What replaces the locks between DDL and statements? | A statement gets a position and the schema of exactly that position | Replaying locks as PostgreSQL does, which must then delay replay or cancel the query |
| How is the catalog refreshed? | Replay notes which ranges of the first tree have changed. The next statement reads those again, and decodes the records whose digests differ | A record in the log for each kind of DDL, which every new kind of object would have to write |
| Who keeps dropped trees? | The primary, for 10 s after each question. If it frees one all the same, replay revokes the older snapshots first | Failing such readers at once. Every large commit leaves such a tree, so an audit would seldom end |
| What if a fetched copy is of another version? | A whole page is rolled forward, or waits for replay. A slice is fetched again, whole | Going to storage. A hot page loses that race every time |
| What does replay do to a resident slice? | Drops it | Applying the edits to it, for which replay would have to find it a larger frame |

Without the revocation a reader could get a wrong answer and not only an error: once a freed root belongs to a new tree, undoing that tree's history gives an empty table.

## An audit on a shared pool

`bench/readers audit` alternates between audits on the standby and pauses, ten times within one run of the main job flat out. There were two memory nodes in a pool.

| | Payments beside an audit | The audit, s |
|---|---|---|
| The standby fetches as fast as the primary's nodes answer | 80% | 0.7 |
| It spreads a scan's fetches, 80 us a page on each node | 97% | 2.5 |
| It has its own pool, and no pace | 95% | 0.8 |

The last row shares only the machine with the primary, so about 5% is what the method cannot tell apart. The pause is in the standby's outbox and not on the node, where it would also
hold up the standby's key reads. Separate runs with and without audits, which we tried first, varied from 50,000 to 84,000 a second and showed nothing.

### On the standard rig

There the standby shares four cores with the keepers, and 16 memory nodes at that pace would send it 3 GiB a second. We guessed that it should move to the clients' cores.
That was wrong: it then scans faster and costs more. What helped was a pause that grows with the link's round trip, so that a scan backs off from a busy machine.
Each row is three pairs of turns, in this order on one load. By the last, the rate without an audit had fallen to half, for a reason that we did not find.

| The standby's cores | Round trips in a pause | Payments beside an audit | Without it, thousands a second | The audit, GiB a second |
|---|---|---|---|---|
| The keepers' | 4 | 92% | 256 | 0.46 |
| The clients' | 4 | 76% | 264 | 0.95 |
| The clients' | 12 | 84% | 282 | 0.35 |
| Both | 12 | 85% | 282 | 0.36 |
| **The keepers'** | **12** | 97% | 143 | 0.21 |

### Why that audit was so slow

The pause alone explains it. Each of 16 links sends 16 pages and then waits for 12 round trips, so 0.21 GiB a second is a round trip of 1.5 ms. We had taken a long round trip for a sign of a busy primary.
But the scan's own pages make it long, and so does distance. The audit was slow beside an idle primary too.

Flat out on one machine, little more is to be had. A page costs a memory node 12 us, so 5% of their four cores are 0.25 GiB a second. Below that load there is room, and the question is how to know.

| Signal | Verdict |
|---|---|
| The round trip beyond its least, as in LEDBAT | It mends the distance. The scan would still back off from itself |
| How busy the memory node or the primary is | Both look busy at a third of their peak, since their batches shrink. A closed loop also loses rate before anything is saturated |
| **How fast the primary's log grows under each pace, as in MS Manners** | Built (`memory/guest_throttle.h`). It measures the cost itself. It is blind to a primary that only reads |

These are GiB a second at scale 2048 with 8 memory nodes, on 12 cores of a busy machine. Each figure is a turn of 2 or 3 s.

| | No payments | 25,000 a second, a quarter of the peak | Flat out |
|---|---|---|---|
| Always 12 round trips | 0.48 | 0.37, 0.47 | 0.36, 0.32 |
| Trials of the full pace | 0.93 | 0.70, 0.67 | 0.35 to 0.66 |

Flat out, the median of eight pairs left payments 97% of their rate, but single pairs lay between 59 and 105%.
In such noise a lucky trial won a whole second at the full pace, so the spells now grow by steps. Having the standby's workers yield their cores to the keepers after each turn did not lower the p99, and was not kept.

One run on the standard rig gave 1.39 GiB a second without payments, and 0.84, 0.83, 0.32 and 0.33 at 120,000 a second. Payments stalled in the third of those turns, and their p99 over all was 355 ms.
The host was taking processors in that run, and we did not find the cause. Beside 256 clients flat out the audit read 0.3 GiB a second, and left them 98% of their rate.

## How it was checked

The standbys' readers write into the same histories as the primary's clients, in the simulation and in `test/chaos`. A read that makes do with an old question is found
at seed 5, and as 28 stale reads in one short run on real nodes. A slice that replay passes over is found at seed 29.

The simulation's new seeds also found an older bug: a keeper whose disk hung while it saved a
promise looked well, so a candidate that needed it deposed the working primary again and again.

## Wrong guesses

- We first ended a user's sessions on a standby only if its rights differed. A drop and a new user of the same name look like a new password there, so that ends them too.
- A failed barrier first refused all but COMMIT and ROLLBACK. psycopg follows a ROLLBACK with DEALLOCATE ALL, and reported that as the ROLLBACK's failure.

## Two bugs that the checks found

**A stale read,** by seed 3135 of the simulation. A failed barrier left a doubt, which the first check of the statement used up as it failed. But a simple query of a new shape is first
planned with parameters for its literals, and planned again as it stands if that fails. The second plan met no doubt, and ran. The doubt now stays until the client is told.

**`XX001` for a sound page,** in 7 of 28,738 reads while the primary split leaves. Replay raises a page's version before it marks the step as applied, and a copy from storage that came
in between looked as if it were from the future. Such a read now waits for the step.

## What a read relies on

| Question | Answer | Code, under `src/` |
|---|---|---|
| Is the read fresh? | It first passes a *read barrier*: the primary names its durable end under its lease, and the standby applies that much. All waiting reads share one question | `cluster/reads/shared_barrier.h` |
| Which schema applies? | That of the statement's position. Changed rows of the first tree are read again, whatever kind of object they hold | `sql/catalog/catalog_follower.h` |
| Which users count? | Those under a [signed head](../docs/internals/signed-head.md) that is as new as the primary's answer demands | `sql/catalog/seal.h` |
| Who keeps a dropped table? | Each question names the oldest snapshot, and the primary then frees no tree that it needs for 10 s. If it does so later, that snapshot fails | `txn/engine/catalog_mirror.h` |
| Where do misses go? | To its own memory nodes, or as a *guest* to the primary's. An older copy is rolled forward, and a newer one waits for replay | `pool/misses/receiver.h` |
