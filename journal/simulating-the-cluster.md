# Simulating the whole cluster

**In short.** Every kind of node, the election and the operator's commands now run unchanged in the seeded world, and a
bank judges them. The first version passed 1,500 seeds on safety while it could not see a breach of R5 at all. Only
planted bugs showed that.

## Problem

The faults that stopped the ledger lay where two parts meet: a fold and a full log, an order and the log's membership.
The log's simulation ([checking-the-log.md](checking-the-log.md)) had no pool, tree, transaction or order, and the whole
engine ran on 8 seeds with crashes alone. The chaos suite has everything, but takes minutes for one run and cannot replay.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How much is real? | The roles, `Presence`, `Election`, and the functions behind the command line, over a stand-in for etcd's gateway | A loop of our own around `Database::open`. The endless wait of `drain-memory` lay in the command line's code |
| Which timeouts? | Those of production. Only sizes shrink | Short leases, as in the log's simulation. The election's constants are tuned to the real ones, and idle seconds are cheap |
| Where do clients run? | Most inside the primary, on `Transaction`. In one run of three, others speak SQL over the network | SQL alone, which cannot aim at a savepoint that spills or a cursor under a write |
| What is the model? | Chains of versions, built only from what clients were told | The order of the log. It needs a hook in the commit, and that hook hid bugs (below) |
| How are seeds run? | Each in a forked process | One process, where the first failed CHECK ends a run of 100,000 |

A transaction costs far more than a simulated second, so clients idle, and rush for a few milliseconds around each fault.
A seed has about 19 simulated seconds and 800 transactions, and took 0.43 s of CPU on a busy machine, or 3.5 s under the
address sanitizer. Its profile is flat: the largest entry is `memmove`, at 8%.

## What was too weak at first

- **The tellers hid every breach of R5.** They passed `on_placed` to each commit, to learn the order of the log. That call
  also publishes the commit, so that every other client waits for it. Two planted bugs passed 500 seeds each. Without the
  hook, and with one teller that only looks at the newest commit, 276 and 357 of 400 seeds fail.
- **A replacement was over before the next fault**, since there is so little to copy. The old logic passed 500 seeds. With
  a slow disk for the newcomer, and a fault that wipes another disk meanwhile, 6 of 400 fail.
- **A deposed primary had nobody left to ask it.** Its tellers were all waiting for their commits, so a successor that did
  not wait out the lease passed 500 seeds. With a teller that only reads, and a rush after the rival starts, 19 of 400 fail.
- **A page that leaves before it is durable (R1) gave no wrong answer** in 500 seeds, because R2 rejects the copy. It is
  found by a CHECK in the evictor, and not by the model.

## What it found

On the code as it then was, before the mends that were already under way:

| Fault | Seeds of 1,500 |
|---|---|
| A fold that a full log has stopped keeps its locks, and a read or a write hangs | 107 |
| `replace-storage` with a node that keeps no log never returns, or keeps a later drain from succeeding | 14 |
| `drain-memory` never returns once etcd has been wiped | 1 |

And three that nobody knew:

- **An acknowledged commit was lost**, in 1 of 600 seeds, within minutes of a change by which keepers counted what a page
  store had applied as durable. A keeper that was left with the old writer heard that position from a store which the new
  writer fed, and called its own tail durable. The log's simulation caught it too, and the change was taken back.
- **A page store that had been drained and removed got shards again**, if it was started after more than a minute. The
  placement had forgotten it by then, and `status` does not list a removed node. The orders now bar it
  (`RemovedPageStore.GetsNoShardsWhenItIsStartedAfterThePlacementHasForgottenIt`).
- **One step of a scan took over 5 s** under an old snapshot. After a large commit to its tree, the reader worked out the
  tree's old layout anew for every batch and every row, by undoing the catalog's history from disk: 5,623 reads in that
  seed. It now does so once (`OldSnapshot.LooksUpWhatATreeWasMadeOfOnlyOnce`). Records of the history are still read from
  disk one at a time.

## Planted bugs

One run of `test/simulation/planted_bugs/run` found all 20 that name this simulation. The seeds change with the code.

| Patch | First failing seed | Found by |
|---|---|---|
| acknowledge-before-the-majority | 27 | Z3 |
| checksum-of-a-copy-ignored | 58 | Z4 |
| copy-of-any-age-installed | 25 | a CHECK |
| duplicate-key-not-held-back | 1 | Z3 |
| fold-keeps-the-locks | 4 | L2 |
| fold-overwrites-a-moved-row | 2 | Z3 |
| joint-before-catching-up | 3 | L1 |
| keep-old-index-entries | 5 | P2 |
| lease-not-waited-out | 23 | Z3 |
| locked-read-not-held-back | 1 | Z3 |
| order-not-checked | 88 | L1 |
| overwrite-a-newer-row | 2 | Z4 |
| reply-sent-before-confirmation | 5 | Z3 |
| skip-fencing | 22 | Z3 |
| skip-read-validation | 21 | Z5 |
| skip-the-version-check | 2 | a CHECK |
| undurable-log-fed | 20 | L3 |
| undurable-redo-sent-to-memory | 2 | a CHECK |
| unknown-called-refused | 32 | Z2 |
| versions-from-a-lagging-store | 7 | Z3 |

## One run, step by step

1. `cluster/setup.cc` draws the numbers of nodes, their zones and all sizes. A cache has 16 to 64 pages and a log at most 2 MiB, so a
   few hundred transactions evict, spill, fill the log and outlive its tail. All timeouts are those of production.
2. The bank opens. Its tellers run inside whichever database nodes believe that they lead. They pay, look up balances,
   audit with long snapshots, change hundreds of rows at once, and create, truncate and drop trees. In one run of three,
   clients on another machine do the like in SQL (`cluster/sql_clients.h`), and build indexes and rewrite a table beside
   their writes (`cluster/migrations.cc`). Others read from the standbys (`cluster/standby_readers.cc`).
3. Up to 27 faults, orders and backups strike (`cluster/faults.cc`), each during a rush of transactions. Disks lose data
   on no more nodes than the cluster promises to survive (`cluster/disk_faults.h`). Disks hang, links narrow to as little as
   64 KiB a second, and keepers are swapped out and back in under their old names.
4. The faults stop, and the cluster must recover by itself. Only if etcd has lost its record of the keepers, and one of them its disk, do the others get `--trust-disk`.
5. In half of the runs it must then serve through 9 s without its flushers, its memory nodes, etcd or one storage node.
   Some of the others get up to four faults that come together and stay (`cluster/lasting_faults.cc`): dead nodes, cut links,
   hung or full disks, and then often a failover. `cluster/truth.h` works out from the true state of the world whether reads, or
   writes too, are still owed. If so they must resume within 30 s, and go on.
6. Every row is read once more, `verify` compares all copies, and `status` must say Healthy. The last backup is restored
   as a new cluster, and the bank is audited there too.

All the while, `status` is asked whenever a node is down, frozen, cut off or without its pages, and must not say Healthy
(`cluster/inspector.h`).

One run in seven has three backup servers (`cluster/backup_servers.h`). The keepers archive the log to them, and each backup
has two copies there. They crash, freeze, fill up and are cut off, mostly in the middle of a backup, and one may lose its disk. Even
then the restore applies the archive too, and must have every commit.
