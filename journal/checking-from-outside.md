# Checking the running cluster from outside

**In short.** The chaos suite (`test/chaos/`) breaks a real cluster under load, records all that its clients send and
get back, and checks that record against the promises. It shares no code with the engine. This entry has its design;
[bugs-found-by-faults.md](bugs-found-by-faults.md) has what it found.

## Problem

[The simulation](checking-the-log.md) runs the log and the page stores under seeded faults, but not the SQL server, the
election, the commands, real sockets or a real kernel. And a check that looks inside a node shares the assumptions of
whoever wrote that node. The promises are made to clients, so they have to be checked in what clients see.

## Choices

The recording clients append unique values to lists in the database and read those lists back. The order of the values
in a list then shows the order of the transactions, and a cycle in that order is a wrong answer. The idea is that of
Elle, the checker of the Jepsen tests. The choices below were made by reasoning.

- **Final lists, not Elle's inference.** Elle must work out the order of versions from reads alone. We can read
  everything at the end, which settles every unknown outcome and leaves one graph to search.
- **Reads of failed transactions count.** R5 says that nobody is shown what may vanish, so each is checked as a
  read-only transaction.
- **Clients that stay.** A client that reconnects promptly never asks a deposed primary anything. Sixteen of the thirty
  idle for up to 4 s and wait 40 s for an answer, so that their question lies in a frozen primary's socket when it
  wakes.
- **A network namespace for each node.** On one loopback every outgoing connection comes from 127.0.0.1, so a firewall
  rule cannot tell which link it cuts. The price is a routed hop, which the measured waits include.
- **A slow link is a rate limit with a queue**, since the test machine's kernel cannot delay packets. Real delay and
  jitter were tried on separate machines.

The suite is itself checked with planted bugs (`test/chaos/planted_bugs/`), each of which it must find.

## What the power cuts do not show

Power was cut in two ways: on one machine by shutting down the file system, and on separate virtual machines by their
own power loss. Both drop unsynced file data and metadata, but keep direct writes that have finished. The log and the
pages are written directly. So a missing sync of those would pass here; only the simulated disk, which loses and tears
such writes, finds it (`test/simulation/planted_bugs/log-not-synced.patch`).

## The workloads of the chaos suite

**More clients**, chosen with `--workloads`, each with a record and a check of its own. Restored backups are audited too.

| | Does | Is checked by |
|---|---|---|
| `accounts` | Transfers among 1,000 rows with a plain and a unique index, written in five ways at all three isolation levels | Slow audits that read one snapshot through the table, each index and the entries; the fate of each transfer |
| `cargo` | Replaces an indexed table of 4,000 rows by COPY after DELETE, TRUNCATE or DROP, or by UPDATE and ALTER | `checker.py`, for which the table and its index are lists |
| `savings` | Updates all 6,400 rows of an indexed table at once, while six clients pay into single rows of it | `checker.py`: every row holds a list of its own and one that all share |
| `daybook` | Inserts ascending keys, while audits take a snapshot and read it seconds later | A scan in each direction, an index and lookups, which must agree; the fate of each insert |
| `stocktaking` | Locks or updates 300,000 rows, so that the locks spill, and then overwrites lists with what it has read. Four clients append to single ones | `checker.py`, which finds the appends that were lost |
| `retention` | Posts to a partitioned table and moves rows between its days, while days are created, attached, detached and dropped | Audits, also on standbys, that find each posting once, in its own partition and through an index; the fate of each posting |
| `feed` | Adds numbered rows to a published table, while a consumer follows a replication slot | The consumer gets just the rows that are there in the end, in order, and no position stands for two transactions |
| `invoices` | Bills customers who are deleted and renumbered meanwhile, under cascading and deferred foreign keys, at all three isolation levels | Audits that look for orphans, and for rows that a cascade took wrongly; the fate of each invoice |
| `bookings` | Pays by a function, whose trigger books each change into a partitioned table | Audits, also on standbys, that compare parallel scans, an index and the bookings; the fate of each payment |
| `dossiers` | Changes long columns one at a time, and a short one without them | A checksum beside each, also on standbys; the fate of each change |
| `grants` | Grants and revokes rights to tables, columns, a view, a function and a role | Prepared statements that use them, also on standbys |
| `migrations` | Builds indexes, adds checks and rewrites the tables of the lists, the payments and the other workloads | `checker.py` for each change's fate; a digest of the table against one through the index; the other clients' own checks |
| `tariffs` | `SELECT *` and `RETURNING *`, prepared and not, while columns are added, dropped and replaced | Each value names its column. Only a statement that was prepared earlier may get `0A000` |
| `lockers` | Appends to rows by another column than their primary keys, which are being swapped, beside index builds and rewrites | `checker.py` |
| `receipts` | Scans 100,000 rows that never change, up and down a composite key, and inserts keys that exist | The answers are known in advance |
| `revocations` | Drops a user, revokes its right to write or changes its password, while its sessions log in again as soon as they are closed | A write on each session, once the change is acknowledged |
| `users` | Creates a user, logs in, and drops it | Asking again on the old session and on a new one |

With `--patience SECONDS`, a statement of these workloads that gets no answer in that time is a breach, "never ended". They stop one by one,
`migrations` first and the payments last, so a change that ends only once the writers have stopped is caught. The short form allows 300 s.

## Right answers

This section and the next three spell [the list](../docs/reference/promises.md) out case by case, and say what checks each case. They are promises as much as the list is.

These hold under every fault. The fourth column is what the checker calls a breach.

| Id | Promise | Needs | Breach | Checked from inside by |
|---|---|---|---|---|
| D1 | An acknowledged transaction survives any crash, and a power cut to everything (P1) | A1, A2 | acknowledged but lost; books | `test/simulation`, `spec/log.pml` |
| D2 | A transaction is all or nothing, and happens once, however large it is | | half applied; applied twice; books | `Large.*`, `RandomCrashes.*` |
| D3 | An error other than 08007 means that nothing was committed. An unknown fate is never called rolled back | | refused but visible | `Confirmation.*` |
| I1 | A read sees every commit acknowledged before it began (P2), also when it reaches a deposed primary (R6) | A1, A3 | stale read | `Lease.*`, `Failover.*` |
| I2 | No stale, torn or uncommitted page is used, whatever a faulty memory node returns; [not one that is taken over](../docs/guide/security.md) (P2, P3, R2, R8) | A4 | stale read; read of what never was; books | `LyingNode.*`, `Takeover.*` |
| D4 | Nobody is shown what is not durable, not even by a locked read in a transaction that later fails (R5) | A1, A2 | read of what never was | `EarlyRelease.*` |
| I5 | Serializable transactions, and single statements on one row, take effect in one order that agrees with real time | A1, A3 | dependency cycle; own write not seen | `Isolations.*`, `test/differential` |
| I3, I4 | A REPEATABLE READ transaction, or a READ COMMITTED statement, sees one snapshot however long it takes. No update is lost under a snapshot, a row lock or a single statement | A1, A3 | views disagree; impossible snapshot; stale read | `Isolations.*` |
| I6, D2, D3 | An index agrees with its table, and a unique one holds no key twice. A row of several pages is never pieced together from two versions. What was rolled back to a savepoint is gone | A1 | views disagree; impossible snapshot | `test/differential` |
| C1, C3 | An index that is built beside writers agrees with its table, and a rewrite loses none of their writes. A failover undoes an unfinished change whole | A1, A2 | views disagree; half applied; acknowledged but lost; books | `cluster_simulation` |
| I7 | A lock that has spilled keeps others out, also after a rollback to a later savepoint | | acknowledged but lost; read of what never was | `src/txn/spilled_locks_test.cc` |
| I4 | An old snapshot shows the same rows by every way of reading, however many have been appended since | | views disagree; impossible snapshot | `OldSnapshot.*` |
| D2 | A payment on a row that a large commit is still folding loses neither its own change nor that commit's, also across a failover | A1, A2 | acknowledged but lost; half applied; reads disagree | `src/txn/trees/overlay_folder_test.cc` |
| I10 | A page that is freed and used again never shows its old rows, whether it comes from a refill, a repair or a backup | A1 | read of what never was; verify | `test/operations/test_freeing.py` |
| D2, C3 | COPY and DDL are part of their transaction | A1, A2 | half applied; read of what never was | `Large.*` |
| D9 | A sequence may skip, but never repeats a number that a client has seen | A1, A2 | number drawn twice | |
| D10, Z5 | Users survive a failover. Once the drop of one is acknowledged, no node serves it | A1, A3 | served after revocation; acknowledged but lost | |
| D5 | A node with an old or empty disk catches up before it votes or answers (P5) | A1 | any of the above | `Rejoin.*`, `Seeding.*` |
| D8 | Damage is mended from a peer, and never served | A1, A4 | any of the above; verify | `Repair.*` |
| K1 | A backup is the database at one moment while it was taken | | stale read; dependency cycle; views disagree | `Backup.*` |
| K2 | So is an incremental one, on top of any number of others, and restored onto another number of stores | | the same; books; backup unreadable; verify | `Backup.*`, `Restore.*` |
| K5, K6 | A restore to a chosen time has no later commit. The keepers' archives together have no gap, and reach the last commit | | dependency cycle; stale read; restore failed | `Restore.*`, `Archiver.*` |
| D6 | With most keepers' disks lost, nothing commits until they are back | | served without its disks | `src/log/traps_test.cc` |
| S1 | `status` does not say Healthy while a node is dead, frozen or cut off, the log is full, or an order is outstanding (R14) | | wrongly healthy | `test/simulation/cluster/status_test.cc` |
| W7 | Errors under faults are 40001, 40P01, class 53, 57P01 or 08007 | | undocumented error | `Confirmation.*` |
| I1 | Clocks whose rates differ by less than 10% are safe, and a jump of the wall clock changes no answer | A3 | any, on separate machines | |

## Progress

| Id | Promise | Checked by |
|---|---|---|
| H1, H2 | When a fault has gone, service returns and every node rejoins with no operator's help; no node crashes | every random fault: no recovery; ended by itself; crash. `demand_commit`, and the end of every run: no commit |
| W8, O1 | A switchover, and adding or draining a page store, happen under load and lose nothing | `switch_over`, `add_page_store`, `drain_page_store` |
| H1, H3, H4 | Any node may be stopped and started again. Memory nodes join and are drained. A database node needs nothing from its disk | `stop`, `swap_memory_node`, `wipe_database_node` |
| H4 | Any node may fail while pages are on their way to a memory node | `strike_in_mid_refill` |
| H5 | A store that the log has left behind serves no old page, whichever node fails while it catches up | `disturb_a_return` |
| H6 | One that is away for over a minute is replaced by the others, and may come back all the same | `give_up_on_a_store` |
| H6 | Two stores may die at once. Writes go on without them after a minute, although the log is full or the keepers restart | `lose_two_stores`: no commit |
| D2, H8 | The primary may fail while it folds a large commit, or frees a dropped table | `strike_in_mid_fold`, `strike_while_pages_are_freed` |
| C3, I7 | The primary, all memory nodes or most keepers may fail during a build, or while others wait for a spilled lock | `strike_in_mid_build`, `strike_while_locks_are_spilled` |
| X2 | A session may be terminated at any moment, also while it commits, builds or waits for storage | `terminate_sessions`: refused but visible; half applied |
| K3, K4 | A backup with two copies outlasts a server's death in mid-transfer, restores without one server's disk, and the next is whole again | `lose_a_backup_server`: backup failed; backup unreadable; loss not noticed |
| K3, O1 | A backup and the replacement of a keeper both outlast a failover during a build | `fail_over_amid_everything`: backup failed; not replaced |
| V2 | `verify` passes under load. Across a fault it ends, and calls no sound page damaged | `verify_across_a_fault`: verify |
| S2 | Under load, every refill, repair and order comes to its end | `demand_health`: never healthy |
| Z2 | Every node and command can do its work with the rights of its own role, over encrypted links (R12) | Every run: the master secret is deleted before the first node starts |
| H1 | All this holds with TLS, with five keepers, and with two standbys | `--tls`, `--keepers 5`, `--standbys 2` |
| Z6 | A stranger who begins a call at any port, and then hangs up or falls silent, stops no node | `break_off_calls`: no recovery |
| K3 | A backup outlasts the loss of a storage node or of the primary | `back_up_across_a_kill`: backup failed |
| K2, K3 | One to backup servers is resumed after its command, a server and a storage node were killed in the middle | `resume_backup_to_servers`: backup failed |
| K3 | One outlasts the replacement of most keepers, and the loss of the log that it needed | `replace_during_a_backup`: backup failed |
| K3, K8 | Whatever faults defeat a backup, the same command finishes it. Expiry keeps the bases that it needs | `extend_the_chain_of_backups`: backup failed; backup unreadable |
| O1, O3 | An order outlives its command and its primary, and can be aborted. The keepers that are left bear the loss of one | `abort_after_a_failover`: not aborted; no commit |
| O1 | A storage node that is gone for good is replaced online by one command | `replace_storage`; verify |
| O2 | While a keeper is being replaced, the death of another or the loss of its disk stops no commits | `replace_across_a_second_fault`: no commit; not replaced |
| B1, B2, B4 | A full disk makes writes fail with class 53, and stops no node, not even one that is starting. Reads go on | `fill_disks`: undocumented error; ended by itself. `read_with_full_disks` |
| B1, B2, B4 | Writes get class 53, and reads go on under a new primary, also when the storage nodes have restarted on full disks, or one keeper is dead and another's disk is full | `restart_on_full_disks`, `fill_a_disk_beside_a_dead_keeper`: not refused; no read on full disks |
| W5, W6 | While most keepers' disks hang, every statement gets an answer or an error. It is judged at 15 s | `hang_most_disks`: silence |
| W4, H1 | A standby that reaches a majority takes over, although the primary still reaches a minority, or the keepers cannot reach each other | `strand_primary_beside_a_dead_keeper`, `fail_over_with_keepers_apart`: no commit |
| S1 | `status` notices a standby that reaches only a minority, and a primary that reaches no page store | `ask_status_amid_partial_cuts`: wrongly healthy |
| I2 | Flipped bits in a memory node change no answer, in either direction of a scan | `flip_bits`, with the workload `receipts`: wrong answer |
| S1, D1 | All disks may be replaced in turn, each as soon as `status` says Healthy | `replace_disks_by_status`: wrongly healthy; never healthy |
| O1, W4 | Keepers may be rotated through a spare, again and again under the same names, and the standby can still take over | `rotate_keepers_through_a_spare`: not replaced; no commit |
| K7, I2 | A second restore takes nothing from the first: no page of a memory node, no base of a backup and no file of the archive | `restore_twice`: restore failed; never written; no commit |
| H5 | A keeper that is far behind always gains on the log, and hurries when commits wait for it | `wipe_disk`, `roll_back_disk`: no recovery |
| H3 | Transactions and failover go on without etcd, and it fills again by itself | `wipe_etcd`, `etcd-killed` |
| W2 | A memory node is killed, frozen for 20 s, cut off or slowed: nobody waits 1 s, no error, and p99 is normal within 10 s | `memory-killed`, `-frozen`, `-cut-off`, `-slowed` |
| W1, H4 | One is killed at saturation, or all restart empty: nobody waits 60 s (P3), and they refill by themselves | `memory-killed-at-saturation`, `all-memory-restarted` |
| W3 | A storage node is killed, frozen or wiped: nobody waits 1 s, and no error, also while it catches up | `storage-killed`, `-frozen`, `-wiped` |
| W4 | The primary is killed, frozen or cut off: the standby commits within 5 s, has 90% of the throughput 5 s later, and finds 90% of its misses on memory nodes | `primary-killed`, `-frozen`, `-cut-off` |
| W2 | Over 50,000 evictions a second with two memory nodes slowed: nobody waits 1 s, and the checkpoint advances | `eviction-storm` |
| B1, B2, B3 | The flushers stall: commits slow down, then get class 53 within 5 s. The log stays within its limit, and reads go on (P4) | `flushers-stalled` |
| W5 | No storage majority: class 53 or 08007 within 5 s, naming the cause, also for those who queue for a lock | `storage-majority-killed` |

Names with underscores are random faults (`faults.py`, `further_faults.py`, `crossed_faults.py`, `compound_faults.py`,
`lasting_faults.py`, `operator_faults.py`, `zone_faults.py`). Those with hyphens are timed on the standard rig (`scenarios.py`).

## Gateways, checked by somebody who had not written them

A script of 60 batches was first run directly, one request at a time and without faults. Its replies were the oracle: through a gateway, with
the batches pipelined and under faults, every reply had to be the same, but for ParameterStatus. The scripts mixed payments without unique keys
and with failing checks, savepoints, deferred keys, procedures, COPY, DDL, commits of 40,000 rows, `currval`, SET, SET ROLE, PREPARE and Close.
After a FATAL, the table of payments had to be a prefix of the oracle's that the error allowed. An interactive transaction was retried after `40001`.

The faults were kills, freezes, switchovers, two kills in a row, frozen keepers, restarts of the gateway, and links that first lost their replies and
then broke, with or without the primary's knowledge. The last kind put by far the most commits in doubt. A TCP relay cannot make it, since nodes refuse
relayed calls, and a first run with one had quietly gone around it and tested nothing. Rules of `nft` and `ss -K` do.

Nothing ran twice, and no reply differed. Single cases, chosen by reading the code, found the rest:

| What | Cause | Now |
|---|---|---|
| [A session outlived NOLOGIN](bugs/gateway-session-outlived-nologin.md) | A ticket was compared only with the role as it is now | Fixed |
| A fetch from a portal of a lost transaction got `34000`, which nobody retries | Only errors from within the session became `40001` | Fixed where every error is sent |
| One cancel request stopped two pipelined requests | The gateway still reported it at the next resumption | Fixed: an error spends it |
| A switchover closed a client that had pipelined a request behind a COPY | The gateway forgot all that it had sent during a COPY | Fixed for up to 64 KiB |
| A session came back after `pg_terminate_backend`, and its statement committed | Only the farewell says that it has ended, and that was lost | A known issue. A row of outcomes could say it, but ending a session must not wait for a full log |

These held: a gateway that was frozen kept others waiting for 2.7 s; data, roles and keys of 0.4.0 worked through a gateway; neither a dump nor the change
feed showed an outcome; and a gateway that had been away for longer than outcomes are kept got `08007` for its request, while its idle client went on.
All clients were closed after the disks had been rolled back, although the new log had grown past the old one while the gateway was frozen.
A restored cluster has another id, so the gateway finds no primary there, and closes each client that speaks after `hold-timeout`.

## Shared additions, ids and dormant sessions, checked by somebody who had not written them

Thirty-six clients posted payments without unique keys, directly and through two gateways: as pipelines, simple queries and function calls, and statement by statement with savepoints.
Most asked for shared additions, some used TLS, and some idled until they were dormant. Others meanwhile swept the merchants' balances, changed their table and built indexes on it, read the change feed
and a standby, prepared known statements, logged in, and cancelled or ended payers. The memory nodes were full, and compressed their leaves. Primaries and gateways were killed and frozen,
memory and storage nodes were killed, and there were switchovers and restarts in place by `spillway upgrade`.

The judge required each acknowledged payment once, and no refused one. Each returned balance had to be the true one, each snapshot had to sum to zero, and the feed had to count each merchant's payments without a gap.
`txid_status` had to agree with the rows and never change, and `txid_current_snapshot` with the rows that its transaction saw. None of that was ever broken.

Comparisons of single cases found what the load did not, since it only does what payments do:

| Compared | Cases | Found |
|---|---|---|
| A transaction's statements after its addition, with sharing on and off | 118 | [Two did not see it](bugs/shared-additions-unseen.md) |
| Another session's DDL, writes and locks beside a waiting addition, likewise | 55 | An INSERT of the same key does not wait, and has the same answer |
| A direct session, a dormant one and a resumed one, while rights and definitions change | 50 | [A renamed label](bugs/gateway-statement-lost-its-labels.md). A session whose temporary table is gone is still not resumed, which is a known issue |
| A Parse that the primary answers, and one that the gateway does | 20 | The same |
| The bytes of the replies to random pipelines, directly and through a gateway | 1,154 | One `34000` had another wording |
| Loops of PL/pgSQL that change what they go through, with 0.4.0, which does not fetch ahead for them | 165 | Nothing |
| A commit's answer and its id's fate, before and after a failover | 19 | Nothing |

## Promised, but not checked from the clients' record under faults

| Id | Promise | Stated in | What there is instead |
|---|---|---|---|
| M1, M2, I9 | The bounds on memory and queues (R7), and `snapshot_too_old` | [memory.md](../docs/reference/memory.md), [transactions.md](../docs/reference/transactions.md) | `test/operations/test_memory_budget.py`, `test/operations/test_greedy_clients.py`; unit tests |
| Q1 | SQL means what it means in PostgreSQL, beyond the statements of the workloads above: SKIP LOCKED, cursors and most functions, say | [sql.md](../docs/reference/sql.md) | `test/differential`, without faults |
| D4 | Not even an error, such as a duplicate key, depends on what is not durable (R5) | [rules.md](../docs/internals/rules.md) | `EarlyRelease.*`. The record's rows are checked, but of its errors only the codes |
| Z4, Z5 | A change of a user's rights ends its sessions; strangers are not let in | [client-protocol.md](../docs/reference/client-protocol.md), [operating.md](../docs/guide/operating.md) | Tests without faults |
| W8 | An upgrade disturbs clients only at the primary's step | [operating.md](../docs/guide/operating.md) | Tried twice under load, between commits with the same formats |
| K6, K7 | A damaged backup, or a gap in the archive, is refused | [backup.md](../docs/guide/backup.md) | `Restore.*`, `test/operations/test_archive_under_faults.py` |
| B5 | If the archive cannot be written, writes are refused, and the archive is named | [backup.md](../docs/guide/backup.md) | `AFullArchiveIsNamedToOperatorsAndToClients` |
| S3, X1, D10 | Sessions can be seen and cancelled; blockers are named; defaults for settings survive a failover | [on-call.md](../docs/guide/on-call.md) | Tests without faults in `test/operations` |
| C2, C4 | A schema change holds its table only for moments, and a row that breaks a new constraint fails the change | [schema-changes.md](../docs/guide/schema-changes.md) | Unit tests. The constraints that are added here always hold |
| K3, K8 | A backup holds up no commit, and outlasts a power cut to its own disk. Expiry removes only what it may, also from the archive | [backup.md](../docs/guide/backup.md) | `Backup.*`, `BackupAndPowerCut.*`, `Expiry.*`, `test/simulation/backup_test.cc` |
| Z2, Z3 | A node has no more than the rights of its role. Whoever controls etcd or the network can only cause a delay (R12) | [security.md](../docs/guide/security.md) | `test/operations/test_attacks.py`, `test/operations/test_wiretap.py`, without other faults |
| W6, X1 | No statement or background job makes payments wait long, and all work can be cancelled (R11) | [rules.md](../docs/internals/rules.md) | Unit tests and [benchmarks](../bench/README.md). The random faults judge no waits |
| H4, H5, H8 | Bulk data goes straight from node to node, repair costs what was missed, and freed pages leave the disk (R13) | [refill.md](../docs/internals/refill.md), [repair.md](../docs/internals/repair.md), [page-store.md](../docs/internals/page-store.md) | Counts of bytes in unit tests; `test/operations/test_refill.py`, `test/operations/test_freeing.py` |
| S1 | `status` names the right cause, and notices slowness as well as a stop (R14) | [operating.md](../docs/guide/operating.md) | `test/simulation/cluster/status_test.cc`. Here only its verdict is checked |
| O3 | Drains and additions can be aborted; a senseless order changes nothing | [operating.md](../docs/guide/operating.md#orders) | `test/operations/test_orders.py`. Here only replacements are aborted |
| H7 | Redo that does not apply harms only its page | [page-store.md](../docs/internals/page-store.md#redo-that-does-not-apply) | `test/operations/test_bad_redo.py`, `test/operations/test_lost_entry.py`, `src/sql/repair/repairs_test.cc` |
| D8 | A failed sync stops the node | [log-protocol.md](../docs/internals/log-protocol.md) | `src/log/traps_test.cc` |
| H3 | etcd may be three servers | [operating.md](../docs/guide/operating.md) | Every run here has one etcd |
| D1 | A direct write is synced before it is confirmed (A2) | [log-protocol.md](../docs/internals/log-protocol.md) | `test/simulation`: both kinds of power cut here keep direct writes |

These are not among the random faults, and were checked only on separate machines: the clocks; an archive that loses power;
`--trust-disk`; two storage nodes wiped at once.
R1, R3, R9 and R10 are rules of the inside, and are seen here only through their effects.

## What counts as a breach

| Id | In a record of clients |
|---|---|
| D1 | An acknowledged write is absent from a later read |
| D2 | Some of one transaction's writes are seen without the others, or twice |
| D3 | A refused or rolled-back write is seen |
| D4 | A read shows a write that is absent in the end |
| D5 | Any of D1 or I1 after a wipe or a rollback of one disk |
| D6 | It serves, and acknowledged writes are gone |
| D7 | One lost disk loses a commit, or leaves a page unreadable |
| D8 | A wrong row; a read that fails although two good copies exist; a second `verify` fails |
| D9 | Two clients were given one number |
| D10 | An acknowledged change of them is gone |
| I1 | A read lacks a write that had been acknowledged |
| I2 | An old, damaged or never-committed row |
| I3 | A statement sees half a transaction; an append is lost |
| I4 | Two reads of one transaction disagree; a lost update |
| I5 | A cycle of dependencies, or one against real time |
| I6 | A read by an index differs from one by the table; a duplicate; a row that breaks a valid constraint |
| I7 | A write lands on a locked row; a writer of another row waits or gets `40P01` |
| I8 | Transactions wait for each other for good; a waiter starves |
| I9 | `72000` or an internal error on a younger snapshot |
| I10 | Rows of a dropped table, or an error, in a live table or an old snapshot |
| W1 | A longer wait, or an error, with only memory nodes at fault |
| W2 | Commits stop, or the log fills, while memory nodes are frozen or slow |
| W3 | A pause or an error with one storage node at fault |
| W4 | No commit for longer, with a standby and a storage majority at hand |
| W5 | A longer silence from a live primary |
| W6 | A statement that never returns; a failover with no fault |
| W7 | Any other code, such as `XX000` or `XX001` |
| W8 | A long pause, or lost sessions with no new primary |
| N3 | A stale read on a standby, whose readers write into the same record as all others |
| N5 | An orphan; a duplicate; a change that its trigger did not see |
| N6 | A row read or changed without the right |
| N7 | A gap in the feed; a commit in it that never lasted |
| N1 | A longer delay; a lower rate afterwards |
| N2 | Minutes at a fraction of the rate; a failover that load alone caused |
| B1 | A write hangs; refusals outlast their cause |
| B2 | A read waits or fails while the log is full |
| B3 | The log outgrows its limit; refusals with one node away |
| B4 | No primary, or a node that ends, while the log or a disk is full |
| B5 | Log is freed that was not archived; a hang |
| H1 | No commit, or a node that never becomes well |
| H2 | A process exits; a sanitizer reports |
| H3 | A pause while only etcd is at fault |
| H4 | `status` stays Degraded; `drain-memory` never returns |
| H5 | It never catches up; it serves an old page |
| H6 | Reads fail, or writes stay refused, with one holder left |
| H7 | Other rows cannot be read; the log fills; a wrong answer or a lost row without consent |
| H8 | `pg_database_size` never falls |
| S1 | Healthy during such a fault |
| S2 | Degraded for good, with nothing wrong |
| S3 | A blocker that is not named; a view that fails or hangs |
| O1 | It never ends; it is forgotten; any breach of D or I |
| O2 | No commit after one more fault |
| O3 | A half-done order; a cluster that stays Degraded |
| K1 | The restored tables are no snapshot of the record; the restore fails |
| K2 | The same |
| K3 | It never ends, or can never be finished; commits stop |
| K4 | It fails, or is wrong |
| K5 | A later commit is there; an earlier one is not |
| K6 | A restore fails, or ends early without a word |
| K7 | A damaged backup is restored, or passes the check |
| K8 | A kept backup, or a time that it should reach, cannot be restored |
| V1 | It passes over damage; it fails for good |
| V2 | A false alarm; a hang |
| C1 | Index and table differ; an acknowledged write is gone |
| C2 | A committed constraint with a row that breaks it |
| C3 | Half a change; a refused one that is there |
| C4 | Payments queue behind a waiting change |
| M1 | A larger resident size; one client makes others fail |
| N4 | `53200` on a payment because others connected |
| M2 | A larger resident size |
| M3 | A crash, a cut value, or an error within the limits |
| X1 | It runs on; `57014` for a write that is there |
| X2 | `57P01` for a write that is there; locks that stay |
| X3 | Others wait for a client that is gone |
| Z1 | A row in the clear; a forged message that takes effect |
| Z2 | A memory node reads from a store, votes or gives an order |
| Z3 | Any lasting effect of a write to etcd |
| Z4 | A login or a write without the right |
| Z5 | It is served after the revocation |
| Z6 | A leak; a crash or a hang |
| Q1 | Another answer than PostgreSQL's |
| Q2 | A driver fails or hangs; a changed value |
| Q3 | Rows differ, or are missing without an error |
| U1 | It fails |
| U2 | It fails, or fails now and then |
| U3 | A step fails; data is gone after `down` and `up` |
