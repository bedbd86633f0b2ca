# Serializable transactions

**In short.** A serializable transaction notes the ranges of keys that it reads, and at commit checks that nobody has
changed them since its snapshot. Transactions at other levels pay nothing for that.

## Problem

The main job runs at READ COMMITTED, and must not be slowed by a level that it does not use. Readers must not block
writers. Yet a ledger's checks, such as "these two balances together cover the debit", need serializability, also for
keys that are absent.

## Options

Only the last was built; the others were reasoned about.

| Option | Trouble |
|---|---|
| Range locks | Readers would block writers |
| Serializable snapshot isolation, as in PostgreSQL | Shared read marks that outlive their transaction, and every writer pays to look for them, at any isolation level |
| **At commit, check the log since the snapshot against the ranges read** | Chosen. Only serializable writers pay |

Most of the log is checked without any latch, and the rest while the log stands still. The cost grows with everybody's
redo rate: two-row transfers in local memory took 19.9 us of the primary's CPU each when serializable, and 8.4 us at
read committed (144,000 and 275,000 a second; 4 workers, 256 clients, one run on a shared machine).

## What changed later

We expected that the log would need an index by leaf if serializable transactions became common, and with 512 clients,
reading all the log since the snapshot did prove slow. But no index was needed. The page directory has the version of
every leaf, even of an evicted one, and if the leaves that were read are all older than the snapshot, nothing in them
has changed. That usually settles it, and the log is read only when it does not (`da97386`). A commit also fetches its
leaves before it validates, so that less log gathers in between.
[other-workloads.md](other-workloads.md#the-history-of-a-hot-leaf) has the figures: 19,000 a second before and 43,700
after, though on half the data.
