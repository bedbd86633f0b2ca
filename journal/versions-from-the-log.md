# Old versions come from the log

## Problem

Readers must see a snapshot and never block writers. The primary may use only 512 MiB beyond its cache.
A payment changes three rows, so at 200,000 a second any per-version structure gains 600,000 entries a
second, and a ten-second report pins six million of them.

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

Redo already names the previous record of its page, and the primary already keeps the recent log in
memory in order to send it. So edits also carry the bytes that they overwrote, and a snapshot is nothing
but a log position. If a leaf's LSN is older than the snapshot, which is the usual case, the reader is
done. Otherwise it follows the leaf's chain backwards and undoes edits by key (`src/btree/access/history.h`).
A split's new page names its ancestor's last record, and a merged page names both.

A commit does no work for versions, and there is no garbage to collect: the ring overwrites itself.
A commit gets its place in the log while it holds the latches of all its leaves, so the end of the log
is always a consistent snapshot, and no table of running transactions is needed.

## Costs

- Redo grows by the old bytes: a few for a balance, the whole row for a delete.
- The chain is the page's, not the key's. A reader with an old snapshot walks every later record of a
  hot leaf, once for a scan, but again for each point lookup.
- A snapshot lives only as long as its stretch of log is kept.

## The tree

- Nodes carry their fence keys, root and level, so a descent holds one latch at a time and checks where
  it has landed. Optimistic lock coupling would save the atomic on the root, but it reads racing bytes,
  which would blind ThreadSanitizer exactly where it is most needed.
- Splits happen before a commit, in groups of their own, with the pending keys in view. A commit is then
  leaf records only, and a bulk load's rows are logged once and never moved.
- Wrong guess: a test that erased every row of a tall tree left 95 pages behind. We blamed the merge for
  climbing only once (an only child has no sibling until its parent has merged), and mending that freed 3
  of them. The rest stayed because, with 1.5 KiB keys, the two fences and one child already made a node
  "not sparse". Fences no longer count.
