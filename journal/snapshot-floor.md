# Who may know that a transaction has ended?

**In short.** Any look at other transactions raises a floor under all new snapshots, just before the answer leaves. The looker does not wait.
A reader waits only if it then meets a leaf whose change is not durable yet. A payment that is sent whole never raises the floor.

## Problem

A commit [frees its locks before it is durable](early-lock-release.md), while a plain read is taken at the durable end of the log. In between, the transaction has ended
for whoever looks at locks, and has not happened for whoever reads. In PostgreSQL it is visible first.

Three fixes had each closed one way to notice: [table locks](bugs/txn-lock-without-its-commit.md) carried a position, a transaction that had locked
[depended on the log's end](bugs/txn-lock-as-a-barrier.md), and advisory locks and LOCK TABLE waited for the log. Row locks were still open for another connection.
Then [an exporter that polls `pg_locks`](bugs/txn-exporter-skipped-rows.md) lost most of its rows. The missing fact was how far somebody has been told that commits have ended.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Keep locks until the commit is durable | The busiest merchant would allow one payment for each sync |
| Keep ended transactions in the views until they are durable | It mends only the views, and a session needs a list of the locks of all its commits in flight |
| Whoever looks waits for the log's end | An interactive payment would wait for a sync with its hot row in hand, and `pg_stat_activity` would hang just when the log is slow |
| All reads are taken at the log's end | Readers would wait beside pipelined payments too |
| Each lock keeps its last holder's position | More exact for cold rows. But the table of locks, spilled locks, shares and advisory locks would each need it, and the views have no lock |
| **One floor under all snapshots** | Chosen |

## The rule

It is G8 in `src/txn/engine/gate.h`. A look sets one flag in the session's `Gate`. `confirm`, which every answer passes already, raises the floor to the log's end if the flag is set.
A commit clears the flag, since its own answer waits for a later position anyway. A confirmation that fails raises nothing, as nothing was told.
Nothing depends on when a session is shown as idle, so the rule also holds for a connection with several commits in flight.

| Way to learn of an end | Where it is noted |
|---|---|
| A lock on a row or a table, granted, refused or skipped; a duplicate key; an error after such a lock | `Context::acquire`, since every lock on a row needs the tree's |
| A reader's lock on a table | The same, but only if it is refused, or an exclusive holder has just ended |
| Advisory locks; FOR SHARE and foreign keys | `Transaction::lock_advisory`; `RowShares::try_acquire` |
| `pg_locks`, `pg_stat_*`, `pg_sequences` and other views of the catalog | Where any such view is filled |
| `pg_blocking_pids`, `pg_cancel_backend`, `pg_terminate_backend` | `Activity::registry` |
| A sequence's last value | Where it is read |
| `Transaction::locks` and `blockers` | They pass no gate, so they raise the floor at once |
| Notifications and the change feed | Nowhere, since they tell only of what is durable |

For a standby, the primary waits until the floor is durable before it answers a read barrier. The rule replaced the waits of advisory locks and LOCK TABLE, the wait at the end of a
transaction that had locked, and two of the three positions in each table's lock.

## What it costs

pgbench ran 64 payers on 200,000 wallets and 10,000 merchants with Zipf's law, in three zones 1 ms apart. Beside them, one client each read a wallet, a merchant, and a wallet on the standby, by key.
The same build ran with and without the raising of the floor, in turns, twice for 4 s, on twelve cores of a busy machine.

| Payers | Measure | Without | With |
|---|---|---|---|
| Pipelined | Payments a second | 24,216 and 20,455 | 21,140 and 21,324 |
| Pipelined | Mean read of a merchant, ms | 0.07 and 0.07 | 0.06 and 0.06 |
| Pipelined | Mean read on the standby, ms | 1.8 and 1.7 | 1.7 and 1.6 |
| One statement at a time | Payments a second | 17,780 and 17,171 | 15,575 and 16,211 |
| One statement at a time | Mean read of a wallet, ms | 0.09 and 0.08 | 0.18 and 0.16 |
| One statement at a time | Mean read of a merchant, ms | 0.09 and 0.09 | 1.5 and 1.3 |
| One statement at a time | Mean read on the standby, ms | 1.7 and 1.6 | 4.7 and 4.4 |

So beside interactive writers, a read of a hot leaf and any read on a standby wait for up to one round of the log. The interactive payers were 6% and 12% slower, which two runs cannot tell from
the noise that the first row shows. A read by key outside a transaction could be spared the wait for a neighbour's change, as [one inside is](early-answers.md). That was not tried.

## Wrong guesses

- "A confirmation that fails raises nothing" was not enough. With the disks of two keepers hung and the lease intact, a writer that was refused with `53000` had taken a lock, and its error was confirmed.
  That raised the floor to a log that never became durable, and `test/log/test_hung_disks_stop_reads.py` lost its reads. While the log stands still, the observer now waits and is refused in place of the readers.
- At first `nextval` and all of `pg_catalog` counted as looks. A schema change that is not durable holds up all sessions once the floor has passed it, so reading `pg_class` during an outage stopped
  logins, and `UndurableSchema.ItHoldsUpOnlyThoseWhoUseWhatHasChanged` failed. Tables of the catalog follow the snapshot, and need no rule. A number from `nextval` is no sign of anybody's end.
- The transaction in which a sequence stores its counter raised the floor too. It is exempt now, as is the monitor of lock waits (`src/txn/api/housekeeping.h`). So `status` and the metrics are no such sign either.
