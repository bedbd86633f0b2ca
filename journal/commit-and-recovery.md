# Commit and recovery

## Problem

Three demands pull against each other.

- A payment must cost a few microseconds, and the busiest merchant's lock cannot be held for a log flush:
  at 0.5 ms that row would allow 2,000 payments a second, and the whole ledger 100,000.
- A new primary must commit within seconds, whatever the old one was doing and however long the log is.
- A load or an index build may be far larger than memory, and is still all or nothing.

Except where figures are given, the options below were reasoned about and not built.

## Where uncommitted writes live

| Option | Trouble |
|---|---|
| In the pages, with undo (ARIES) | Uncommitted rows would reach memory nodes and storage. Recovery must find the losers, so it scans the log or keeps a transaction table, and then undoes through cold pages |
| In the pages, with a status table (PostgreSQL) | Every reader looks up statuses, and cleaning up dirties cold pages |
| **Private until commit** | Chosen. Needs an answer for transactions larger than memory |

A commit is one redo group. So recovery is what the log does anyway, cutting at the end of a group, and
`Engine::open` reads only the catalog. Rolling back is forgetting.

## Transactions larger than memory

| Option | Trouble |
|---|---|
| Switch to in-place writes with undo | A second recovery scheme, which would hardly ever run |
| Sorted runs in local files, merged at commit | Best for keys in random order, but every insert must probe every run for a duplicate, and the commit still needs one of the other two |
| **Spill into a private tree; commit by changing the catalog** | Chosen |

A private tree is an ordinary tree, so it spills into remote memory like any other, and recovery needs one
rule: destroy the trees that the catalog does not name. If the target is empty, the private tree takes its
place and each row is logged once. Otherwise it becomes an overlay and is folded in afterwards, and each row
is logged twice. The committer keeps its locks while it folds. That is what keeps overlays out of the write
path: whoever holds a row's lock finds the truth in the base.

Savepoints and open cursors must survive a spill. Stamping each staged row with its step would have made
rolling back a scan of the whole tree, and left stamps in a tree that becomes a base. Instead each stretch
between two live marks gets its own tree. The price is a bound of 63 such marks in a transaction that spills.

The catalog is itself read at the reader's snapshot. That settled a race for free: a commit can become durable
before its committer has told anyone in memory, so the committer only says "ask the catalog" beforehand. It
also gives old snapshots the rows of a tree that has since been truncated, and lets serializable validation see
a bulk load as one changed key.

## Releasing locks early (R5)

Locks go as soon as the group has its place. What remains is to keep undurable facts from clients.

- Plain reads take their snapshot at the *durable* end. They never wait, and never depend on anything.
- A locked read notes its leaf's LSN. One number for each session, checked just before bytes go to the socket,
  covers rows, row counts, errors and commits alike. It is coarse: a neighbour's change on the same leaf also
  makes an interactive client wait. A pipelined payment waits once in any case.

Two holes in that scheme were found on paper, and each has a test in `gate_test.cc`:

- A transaction locks row A as a mutex and changes only row B. The next holder of A has read nothing undurable,
  so its snapshot would be the durable end, and would miss B. Now a transaction that has taken any lock reads at
  the very end of the log.
- "No such tree" is learned without reading a page. Commits that change the catalog now raise a position on
  which every session depends.

## Serializable

| Option | Trouble |
|---|---|
| Range locks | Readers would block writers |
| Serializable snapshot isolation, as in PostgreSQL | Shared read marks that outlive their transaction, and every writer pays to look for them, at any isolation level |
| **At commit, check the log since the snapshot against the ranges read** | Chosen. Only serializable writers pay |

Most of the log is checked without any latch, and the rest while the log stands still. The cost grows with
everybody's redo rate: two-row transfers in local memory took 19.9 us of the primary's CPU each when
serializable, and 8.4 us at read committed (144,000 and 275,000 a second; 4 workers, 256 clients, one run on a shared
machine). If serializable became the main job, the log would need an index by leaf.

## How it is tested

`model_test.cc` checks random calls against maps, with 36 frames and limits so small that spills and overlays are
common, and crashes the primary and memory nodes during commits. `bank_test.cc` runs eight clients on real storage
and memory nodes: in simulation with crashes at any moment, and on threads across a takeover. 200 seeds of each found
nothing, which says little until the tests are shown to bite. So seven bugs were planted, one at a time:

| Planted bug | Named stories that failed | Model (16 seeds) | Bank (8 seeds) |
|---|---|---|---|
| A row is not read again after waiting for its lock | 3 | 0 | 8 |
| No validation at commit | 3 | 0 | 8 |
| The second writer of a row wins too | 3 | 0 | 8 |
| A commit is acknowledged before it is durable | 6 or more | 3 | 8 |
| Readers ignore overlays | 1 | 2 | 5 |
| A spill ignores open cursors | 0 | aborts | 0 |
| Old trees are destroyed while snapshots need them | 0 | aborts | 1 |

## Old snapshots: a wrong guess

History that leaves the 128 MiB tail goes to a temporary file while a snapshot needs it. We took reading that
file to be cheap, since it is in the kernel's cache. But each record took two reads through io_uring, each read
waits for a turn of its busy worker, and the slower the scan, the more history it has to undo. With the tail cut to
8 MiB, an audit of 512 MiB beside 99,000 payments a second did not finish until the payments stopped, after 40 s.
With one plain system call for each record it took 2.3 s. (The machine was busier in the second run, and
allowed only 45,000 payments a second, so the two figures overstate the gain.)

```
build/engine_bench --data 512MiB --log-tail 8MiB --local-cache 32MiB --memory-nodes 2 --workers 4 --clients 256 --seconds 30 pay-audit
```

## The engine without SQL

`build/engine_bench` with its defaults is the engine's standard benchmark: 6.1 GiB of data, 256 MiB of cache, 16 memory nodes and
3 storage nodes as processes, slow storage, 12 workers, 512 clients, 10 s each. One run, at d0785a0, when memory nodes
still exchanged whole pages, on 32 cores of which other work used about ten:

| Workload | Target | A second | p99 | Evictions a second | Primary CPU each |
|---|---|---|---|---|---|
| Random point reads | 200,000 | 475,000 | under 4.1 ms | 456,000 | 17 us |
| Durable two-row transfers | 100,000 | 115,000 | under 12.3 ms | 221,000 | 70 us |
| Commits on one hot row | 20,000 | 110,000 | under 49 ms | 0 | 35 us |

The load took 24 s, and the books balanced. The peak resident memory was 698 MiB for the primary (limit 768), 584 MiB
for a storage node, and 454 MiB for a memory node. This run does not show a flat checkpoint lag: the transfers began at
no lag and were still climbing, at 129 MiB, when they ended. The payments that followed, at 195,000 and 131,000 a second, held it
between 350 and 560 MiB of a 2 GiB limit.
