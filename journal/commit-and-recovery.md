# Commit and recovery

**In short.** A transaction's writes stay private until it commits, and the commit is one atomic group in the log. So
recovery has nothing to replay or undo. Writes that do not fit in memory go into a private tree, and the commit then
only changes the catalog. Two related choices have entries of their own: [releasing locks early](early-lock-release.md),
and [serializable transactions](serializable.md).

## Problem

Three demands pull against each other.

- A payment must cost a few microseconds, and the busiest merchant's lock cannot be held for a log flush: at 0.5 ms that
  row would allow 2,000 payments a second, and the whole ledger 100,000.
- A new primary must commit within seconds, whatever the old one was doing and however long the log is.
- A load or an index build may be far larger than memory, and is still all or nothing.

Except where figures are given, the options below were reasoned about and not built.

## Where uncommitted writes live

| Option | Trouble |
|---|---|
| In the pages, with undo (ARIES) | Uncommitted rows would reach memory nodes and storage. Recovery must find the losers, so it scans the log or keeps a transaction table, and then undoes through cold pages |
| In the pages, with a status table (PostgreSQL) | Every reader looks up statuses, and cleaning up dirties cold pages |
| **Private until commit** | Chosen. Needs an answer for transactions larger than memory |

A commit is one redo group, and the log is only ever cut at the end of a group. So a transaction is either whole in the
log or not there at all, and `Engine::open` needs to read only the catalog. A rollback just drops the private writes.

## Transactions larger than memory

| Option | Trouble |
|---|---|
| Switch to in-place writes with undo | A second recovery scheme, which would hardly ever run |
| Sorted runs in local files, merged at commit | Best for keys in random order, but every insert must probe every run for a duplicate, and the commit still needs one of the other two |
| **Spill into a private tree; commit by changing the catalog** | Chosen |

A private tree is an ordinary tree, so it spills into remote memory like any other, and recovery needs one rule: destroy
the trees that the catalog does not name. If the table is empty, the private tree takes the place of the table's own
tree, its *base*, and each row is logged once. Otherwise it becomes an *overlay*, which readers lay over the base until
its rows have been folded into that, and each row is logged twice. The committer keeps its locks while it folds. That is
what keeps overlays out of the write path: whoever holds a row's lock finds the truth in the base.
(**Overturned:** those locks broke P4, and [the fold now holds none](folding-without-locks.md).)

Savepoints and open cursors must survive a spill. Stamping each staged row with its step would have made rolling back a
scan of the whole tree, and left stamps in a tree that becomes a base. Instead the writes between one savepoint or
cursor and the next get a tree of their own, and rolling back drops whole trees. The price is that a transaction that
spills may have only 63 of these at a time.

The catalog is itself read at the reader's snapshot. That settled a race for free: a commit can become durable before
its committer has told anyone in memory, so beforehand the committer marks the tree as changing, which sends readers to
the catalog instead of its cached copy. It also gives old snapshots the rows of a tree that has since been truncated,
and lets serializable validation see a bulk load as one changed key.

## How it is tested

`src/txn/model_test.cc` checks random calls against maps, with 36 frames and limits so small that spills and overlays
are common, and crashes the primary and memory nodes during commits. `bank_test.cc` runs eight clients on real storage
and memory nodes: in simulation with crashes at any moment, and on threads across a takeover. 200 seeds of each found
nothing, which says little until the tests are shown to bite. So seven bugs were planted, one at a time:

| Planted bug | Other tests that failed | Model (16 seeds) | Bank (8 seeds) |
|---|---|---|---|
| A row is not read again after waiting for its lock | 3 | 0 | 8 |
| No validation at commit | 3 | 0 | 8 |
| The second writer of a row wins too | 3 | 0 | 8 |
| A commit is acknowledged before it is durable | 6 or more | 3 | 8 |
| Readers ignore overlays | 1 | 2 | 5 |
| A spill ignores open cursors | 0 | aborts | 0 |
| Old trees are destroyed while snapshots need them | 0 | aborts | 1 |
