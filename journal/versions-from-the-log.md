# Old versions come from the log

**In short.** Spillway keeps no old versions of rows. Each redo record holds the bytes that it overwrote, so a reader
with an older snapshot undoes the later records of the leaf that it reads. Commits do no work for snapshots, and there
is no garbage to collect.

## Problem

Readers must see a snapshot and never block writers. The primary may use only 512 MiB beyond its cache. A payment
changes three rows, so at 200,000 a second any per-version structure gains 600,000 entries a second, and a ten-second
report pins six million of them.

## Options

Only the last was built; the others were rejected on paper.

| Option | Trouble |
|---|---|
| Versions in the pages, as in PostgreSQL | Cleaning up dirties cold pages, and each of those is a remote miss. Recovery must know which transactions committed |
| A map from key to versions, as in HyPer | Three allocations and three inserts into a shared ordered map on every commit, whether or not anybody looks, and a collector |
| Chains hung on pages, as in Umbra | Cheaper, but the chains of evicted pages need a home outside the 16-byte directory entry, and splits must divide them |
| Old page images from storage | 3 ms a page, and 30,000 pages a second for the whole cluster |
| **Undo from the redo itself** | Chosen |

## Choice

Redo already names the previous record of its page, and the primary already keeps the recent log in memory in order to
send it. So edits also carry the bytes that they overwrote, and a snapshot is nothing but a log position. If a leaf's
LSN is older than the snapshot, which is the usual case, the reader is done. Otherwise it follows the leaf's chain
backwards and undoes edits by key (`src/btree/access/history.h`). A split's new page names its ancestor's last record,
and a merged page names both of its ancestors' last records.

A commit does no work for versions, and there is no garbage to collect: the log's tail in memory is a ring, which
overwrites itself. A commit gets its place in the log while it holds the latches of all its leaves, so the end of the
log is always a consistent snapshot, and no table of running transactions is needed.

## Costs

- Redo grows by the old bytes: a few for a balance, the whole row for a delete.
- The chain is the page's, not the key's. A reader with an old snapshot walks every later record of a hot leaf, once for
  a scan, but again for each point lookup. That turned out to be a cliff for four workloads, and
  [other-workloads.md](other-workloads.md#the-history-of-a-hot-leaf) has the shortcuts that now avoid most such walks.
- A snapshot lives only as long as its stretch of log is kept, which is 8 GiB.

## A wrong guess: that old history is cheap to read

History that leaves the 128 MiB tail goes to a temporary file while a snapshot needs it. We took reading that file to be
cheap, since it is in the kernel's cache. But each record took two reads through io_uring, each read waits for a turn of
its busy worker, and the slower the scan, the more history it has to undo. With the tail cut to 8 MiB, an audit of
512 MiB beside 99,000 payments a second did not finish until the payments stopped, after 40 s. With one plain system
call for each record it took 2.3 s. (The machine was busier in the second run, and allowed only 45,000 payments a
second, so the two figures overstate the gain.)

```
build/engine_bench --data 512MiB --log-tail 8MiB --local-cache 32MiB --memory-nodes 2 --workers 4 --clients 256 --seconds 30 pay-audit
```
