# Schema changes beside the traffic

CREATE INDEX held its table exclusively from start to end. Beside 50,000 payments a second that gave a p99 of 11 s, and for ten billion
rows it would have been hours of outage. A change that waited for an idle transaction made every payment queue behind it.
[docs/guide/schema-changes.md](../docs/guide/schema-changes.md) describes what replaced that.

## How a build learns what others write

None of the rejected options was built. They were ruled out by argument.

| Option | Why not |
|---|---|
| Writers maintain the index from an intermediate state on, as in PostgreSQL and F1 | The states must be committed, so the statement cannot be part of a transaction, and a failure leaves an invalid index. Each payment would miss on a cold index. A rewrite needs a second mechanism |
| Each commit copies its changes to the build, as in InnoDB | A write set does not hold the old values, a large one is not in memory, and the payment's path gets a branch and a shared queue |
| One snapshot for the scan, and the difference afterwards | A snapshot lives for 8 GiB of log, and the build itself writes far more |
| **Follow the log** | Chosen. The log already holds every old value, and an insert needs no page at all |

The scan has no single snapshot. A first design, on paper, replayed the changes over the loaded tree, and would have had to look at the table
again for every apparent duplicate. Sorting the changes into the scan instead gives an exact state, so a duplicate is always a real
one. That needs one rule: a scan reads only at the ends of the feed's steps. A step reports net changes, so a version from the middle of
one would never be removed.

Everything that goes through rows is the same operation, a function from a row to entries in zero or more trees. Validation has
none, a rewrite has the table and all its indexes, and a partial or expression index will only change that function. Serial numbers and
random defaults are no function of the row, so they are remembered in a scratch tree under the old key.

A build does not survive a failover. It would have to outlive its client's transaction, which a failover ends.

## The lock at the end

CREATE INDEX excludes only writers. Overlapping reports would otherwise keep it from ever ending. The price is that a statement which
writes must say so when it locks its tables, before it trusts its plan, and that an older snapshot must be kept from the new index.
That replaced a comparison of the whole table with the snapshot, under the lock.

ALTER TABLE could often do the same, since old plans can read new rows. It waits for readers all the same, so that a transaction sees one
definition of a table that it has used, as in PostgreSQL.

The old queue kept all waiters in one vector, and each wake searched it under one spinning latch. For 9,000 waiters that is quadratic.
Now weak requests wait in a list of their own, and whoever opens the table grants them all in one pass.

Holding back readers longer than writers was considered against starvation, and dropped: a payment may begin with a read, and a batch is
a writer. Holding back the sessions that have proved slow needs no guess.

An attempt to break all this found four more ways in which a change could stop payments. The times are from a busy machine.

- A DROP INDEX that had waited for a bulk load got the lock just as the fold began, and then waited for the fold with the table locked:
  1.3 s for 700,000 rows. Now it lets the table go meanwhile. Dropping the tree together with its overlay would spare the wait, but the
  commit would have to stop a fold, and start it again if it failed.
- A ban lay on the locker, which the next connection borrows, so a new session waited up to 15 s. And a banned session could hold a row
  of another table for as long, with payments queued behind it.
- Each of 9,000 waiters behind a change that was itself waiting searched all lockers for a deadlock, under two spinning latches. A
  payment on another table waited 2.8 s. The list of holders is now kept for as long as it takes a waiter to join the graph.
- 1,000 sessions with the same ALTER TABLE each searched the whole queue from each of its members, and that payment waited 8.5 s. A
  request that holds nothing, with nobody behind it who does, now does not search.

The limit on the last round at first rose by a sixteenth after each attempt. The simulation then showed a rewrite of 240 rows that had not
ended after 5 s. The lock always comes just after somebody's commit, so the last round always has something to write, and on a nearly full log
that took 100 to 400 ms. Five attempts in a row held the writers up in vain, and the limit would have needed about thirty. The first answer was a
timeout in the simulation's client, which only hid this. Now the limit doubles, and the client has no timeout. Never letting go was tried
too. Of 1,937 changes in runs with an outage, 38 took over a second with the old rule, 35 with doubling and 27 without letting go, which is
too little gain for an unbounded wait behind a large commit.

Doubling after every attempt was wrong too. Beside a session that updates 200,000 rows again and again, the limit reached the length of a fold
within six of its commits, and an unrelated insert waited 1.3 s. So it does not double while a fold runs. The longest wait was then 0.14 s,
and CREATE INDEX had not ended after 15 s (on a busy machine). Beside two such sessions it did not end under either rule. What is missing
is a way to make bulk writers pause for a build, at the point where they have committed and hold no locks.

## What it costs, and a wrong guess

These are from `bench/working_day/run` at scale 2048, with 10,000 payments a second, on a machine with a load of 65 on 32 cores. They
show that nothing waits for the whole change, and say little about the target of 10 ms at 50,000 a second.

| Beside | Alone (s) | Beside payments (s) | Payments' p99 (ms) | Longest wait (ms) |
|---|---|---|---|---|
| Nothing | | | 19 | 29 |
| CREATE INDEX on the payments | 3.7 | 5.2 | 15 | 30 |
| Five ALTERs of wallets and merchants | 0.7 | 1.1 | 29 | 38 |
| A rewrite of the wallets | 7.4 | 33 | 430 | 509 |

In a traced run of that rewrite, the table was closed for 10 ms in all, while commits took up to 200 ms in the log. So its tail comes
from writing the table again on a busy disk, and not from the lock.

One task seemed enough to follow the log, since it only has to keep up with one table. But an update is a patch, so its row must be read,
and a rewrite must look up the remembered values too. One miss after another, that rewrite had not ended after five minutes. Now helpers
share a step, and fetch ahead.

That was not enough on a saturated machine, which took about 44,000 of the 50,000 payments a second that it was offered. Once the feed was
behind by more than the cache holds, it had to fetch as many wallets as the payments did, and a check of the wallets had not ended after
150 s. Sixteen parts instead of four did not help within 47 s. So a build now drops the patches that lie outside the columns which it reads,
and a payment's change of a balance costs it nothing. A rewrite, or a check on the balance itself, still needs that much spare capacity.
Whether this ends the trouble is not shown: one more run on a saturated machine was cut off, at 100 s for the whole run, before its five
ALTERs had ended.

The simulation finds three bugs that were planted in this: a build that misses a large commit (seed 43), a writer that checks its plan
under a reader's lock (seed 87), and a last round that begins before the lock is held (seed 623).

## Rows that need not be rewritten

A row has no header, so the catalog now lists its fields apart from its columns. A dropped column leaves a field of zeros. A column that
comes to allow NULL, or a wider integer, gets a second field at the end, which old rows lack. So `int` to `bigint` is instant, which it is
not in PostgreSQL, at four wasted bytes a row. The alternative, a version in each row, would cost every table a byte and a lookup.

## Throttling, rounds and the lock, as built

- A change that drops or replaces a tree waits until any large commit to it has been folded in. It does not hold the table
  meanwhile, but keeps its place, and keeps out the sessions that were slow to leave. If it meets a new large commit four times in a row, it
  holds the table for the rest of that one's fold.

A writer that is slowed waits at the end of its COMMIT. Its rows are committed by then, and it holds no locks. A cancel request or
`statement_timeout` ends the wait, and the commit succeeds.

Writers that always do that would not be slowed at all. So once a wait has been cut short, the longer waits on that table begin
*before* the commit, for twice as long as that one lasted. A writer that is as impatient then gets `57014`, and has committed nothing.
One that is more patient keeps its locks for that long, commits, and waits for the rest as usual. This ends when the writers are let go.

Nobody waits long for those locks. Within some 25 ms of somebody's asking for one, the writer commits, or gets its `57014` early if its
time would have run out. After three writers have committed in this way and then *cancelled* the rest of their wait, those who are in
somebody's way get `40001` instead, also patient ones, until the writers are let go. Asking with NOWAIT or SKIP LOCKED counts too.

- **Bulk writers are held** first, once the build falls a second behind the log or they keep it from ending. These are commits that write 256 rows or 128 KiB to the table.
  They go on when it has caught up or ended, or has waited a second or more for its lock.
- **Other writers pause** only if the build keeps losing ground with no bulk work on the table. The pause is 1 ms for each row, and grows fourfold for as long as that goes on.

Payments beside a build that keeps up with them are not slowed. `sql/ddl/online/writer_throttle.h` has the rules, and `writer_throttle.cc` their thresholds.

1. The statement locks the table in mode *alter*, which keeps out only other schema changes.
2. It follows the log to learn which rows change, and what they were before (`include/spillway/online.h`). So payments do nothing for the build.
3. Up to four helpers scan ranges of the table. They always read at a recent position, so no snapshot grows old.
4. The entries of scanned and changed rows are checked against the new constraints, and sorted together. The last word on each counts, so the result is one committed state
   of the table. It is written into trees that no catalog names yet.
5. Each further round writes what was committed during the one before. Once a round takes under 30 ms, the statement asks for the lock, and runs a last one.
   If that takes over 60 ms, it lets the table go and tries again with more time (`sql/ddl/online/online_build.h`).
6. The commit only writes the trees' roots into the catalog.

A request for a strong lock (`txn/locks/tree_locks.h`) first waits for those who held the table when it came, while newcomers pass.
Then it closes the table to newcomers for at most 40 ms. If that was too short, it opens the table and begins again. Sessions that
still hold the table 60 ms later are running reports or batches, so their next transactions wait for the next attempt, while payments
go on. That wait is at most 2 s at first, and twice as long after each attempt, so payments should not share connections with reports.
Such a session is let in at once if a payment waits for a row that it holds, or if the change itself comes to wait for it. All are let
in once the transactions that the change waits for have been idle for 2 s. Meanwhile `pg_blocking_pids` names the change.
If long transactions keep coming from ever new sessions, the closures double after every four attempts, and payments feel that.

## Why an index on a large table paused its writers

An index on the payments' random ids was built at scale 1024, beside 120,000 transactions a second, which was 60% of what 12 cores did flat out. The scan and the load of 10 million entries slowed nobody.
Then each round took as long as the one before. It had fewer entries than the index has leaves, so nearly each was a miss, and its two writers, one for each partition, spent their time waiting for pages and for the log.
They wrote about as many entries a second as the payments added. The throttle did the rest.

Now several tasks share a partition, once a slow round has failed to shrink to a third. Each takes the next 512 sorted keys in turn. More partitions would have done the same, but each has a sorter and its memory,
and their bounds come from old samples, which fit new rows badly. Rounds that shrink quickly keep one writer, since keys in order fill their leaves better.

| One run each | Two writers | Up to 16 |
|---|---|---|
| The rounds after the load, s | 33 | 9 |
| The whole statement, s | 69 | 45 |
| Seconds in which payments fell behind during those rounds | 13 | 0 |
| The longest wait of a payment then, from when it was due, ms | 2,982 | 147 |

The p99 was 9 to 11 ms before the build, and mostly 12 to 20 during it, on a machine whose other cores were overloaded. During the scan, the second run fell behind for 3 s, by up to 0.4 s, and an earlier one at scale 512 once by 0.7 s. We did not find why.
Writers that outrun 16 tasks are still paused, or the build would never end.
