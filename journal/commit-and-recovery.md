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

## Dependencies, spilled locks and folds, as built

Whoever takes one of those locks in between sees the undurable rows, and so *depends* on the commit. Its own Gate then
holds back its rows, its errors and its commit too (R5). That includes an `erase` that finds the row gone, and so writes nothing. With `Confirmation::deferred` the caller chooses the moment:
the SQL server confirms just before it writes to the socket, so a whole pipeline waits for the log once.

A large commit, or one that makes, truncates or drops a tree, holds back those who use that tree in the same way. So does a change of SQL's
schema: other sessions go on with the last durable one (`commit_version`). A caller whose `confirm` has failed, and who throws away all that it has learned since the last one, can say so with
`disown_unconfirmed`, and read on. The SQL server does that.

An answer that would be the same on the durable data depends on nothing that a crash could take back. `excuse_statement`
lets a caller show that for a write to one row, and then answer without waiting. SQL uses it for an UPDATE by primary
key, inside a transaction, that returns no rows. The next statement, and the commit, wait as before
([why](hot-rows-over-round-trips.md)).

Going back to a snapshot takes a walk over the edits that a leaf has had since, which is long for a hot leaf. So a transaction
[skips the walk where versions prove that nothing changed](other-workloads.md), and [remembers what long walks have found](reading-the-past.md).

A row is known only by its key. So under read committed, whoever finds a row through a view and then locks it may get
another row that has taken its key meanwhile. `View::was_erased_since` tells. `get_same_for_update` makes
the same check without a view, and gives `conflict`. An UPDATE or DELETE by primary key uses it.
The answer is exact, also for a key that one commit, however large, has erased and written again (`txn/trees/reused_keys.h`).

However many rows a transaction locks, it locks no others. Its first 256 locks stay in a hash table. The later ones leave
it whenever the write set spills (below), and from then on a key counts as locked if it is in one of the transaction's
layers. Rows that are locked and not written get layers of their own. A Bloom filter spares other writers nearly all looks
into those layers ([why](locks-in-the-write-set.md)).

The fold [holds no lock](folding-without-locks.md). Whoever locks a row that is still in the overlay moves that
one row to the base first. That takes log space, so with a full log such a write is refused as any other is, while reads
go on. Truncating or dropping the tree waits for the fold, or ends it if a damaged page has stopped it. The answer to the large commit waits too, unless storage refuses
the fold; the commit stands all the same, and the fold goes on later from where it stopped. Leaves that such moves empty are not merged, so
that a build or an old snapshot can go back to any one of them without a walk through the moves of all.

A commit goes the same way if it changes more than 32,768 leaves, has to fetch half a cache of them, or if its redo exceeds 16 MiB or the
room in the log. While short commits are running, the bounds are 4,096 leaves and 1 MiB. A leaf that is [written blindly](../docs/internals/tiered-pool.md#blind-writes) counts a quarter.

Transactions of over 1 MiB take turns if they would not fit into memory together. One waits 3 s at most, a quarter of a second for idle
ones, and not at all once its locks are wanted.

Spills, folds, merges of leaves, index builds and commits of over 128 KiB are *bulk work*, and give way to short commits in the log
([why](bulk-log-beside-payments.md)). `src/log/bulk_pace.h` has the rules.

| Bulk work waits while | But all of it together may write |
|---|---|
| more than 512 KiB of its log is not durable | |
| the slowest keeper that is at work lacks more than 16 MiB | 8 MiB/s |
| short commits are running, and the log has under a quarter of its usual room | 1 MiB/s |
