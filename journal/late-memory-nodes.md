# A memory node that is late

**In short.** A memory node counts as *late* when it is much slower than the others. Its fetches are then also asked of
storage, and whichever answer comes first is used. So a frozen node costs tens of milliseconds.

## Problem

A dead node closes its connection, but a frozen, cut off or overloaded one says nothing, and no transaction may wait
long for it (R4). Storage can rebuild any page, but it gives only 30,000 a second, where the memory nodes give up to
half a million. So a false alarm is dangerous too.

## Choice

A fixed timeout was rejected by reasoning: a stall of the whole machine would make every node late at once, and send all
misses to storage. Three things stand against that (`src/memory/health_monitor.h`).

- **Patience follows the median round trip of all nodes.** What slows them all makes none of them late.
- **An answer is overdue only at a second look, 2 ms later.** So a stall of the primary itself is not blamed on the
  node.
- **A late fetch is raced, not moved.** It stays with the node, and is also queued for storage. At most 192 such reads
  are at storage at a time, and those still queued are skipped when the node answers after all. The
  [directory](directory-and-fencing.md#layout) makes it harmless to get two answers.

## Measured

Under the main job at 199,200 a second, the longest wait was 0.08 s with a node frozen, 0.07 s with one cut off, and
0.08 s with one slowed (`c97620c`, one run each). With two nodes slowed it was 0.76 s, against a limit of 1 s.
[journal/fault-results.md](fault-results.md) has all runs.

The rule is not perfect. With whole pages on a full link, round trips were uneven as well as long, nodes turned late and
back 188 times in 8 s, and a fifth of the misses went to storage. With slices the link is not full, and
scans are [no longer allowed to fill it](short-work-first.md#why-an-audit-made-memory-nodes-late).

## Beside a late node

"Typical" is the median over all nodes, so a busy machine or a full link does not send everything to storage.
Nor is a store asked for many more pages than it has sent in the last 0.15 s. On a narrow link further reads wait their turn, so the keepers'
answers do not queue behind them. A read fails after 4 s, not counting its wait in a line that moves, and after a minute in that line.
A store that lags lets reads past the line, which is a [known issue](../docs/known-issues.md).

[The refill](../docs/internals/refill.md) counts a node as lost that has been silent, or far slower than the others, for 5 s.

A **new primary** that was no [warm standby](../docs/internals/standby.md) starts with an empty directory. It learns versions from storage 4,096 pages at a time, as they are
needed. It presumes each copy to be at its home, which depends only on the nodes' names and capacities, [until it knows better](../docs/internals/refill.md#after-a-failover).
