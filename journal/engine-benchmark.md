# The engine without SQL

**In short.** These are measurements, not a decision: what the library does when no SQL and no client protocol stand in
front of it.

## With whole pages

`build/engine_bench` with its defaults is the engine's standard benchmark: 6.1 GiB of data, 256 MiB of cache, 16 memory
nodes and 3 storage nodes as processes, slow storage, 12 workers, 512 clients, 10 s each. One run, at `d0785a0`, when
memory nodes still exchanged whole pages, on 32 cores of which other work used about ten:

| Workload | Target | A second | p99 | Evictions a second | Primary CPU each |
|---|---|---|---|---|---|
| Random point reads | 200,000 | 475,000 | under 4.1 ms | 456,000 | 17 us |
| Durable two-row transfers | 100,000 | 115,000 | under 12.3 ms | 221,000 | 70 us |
| Commits on one hot row | 20,000 | 110,000 | under 49 ms | 0 | 35 us |

The load took 24 s, and the books balanced. The peak resident memory was 698 MiB for the primary (limit 768), 584 MiB
for a storage node, and 454 MiB for a memory node. This run does not show a flat checkpoint lag: the transfers began at
no lag and were still climbing, at 129 MiB, when they ended. The payments that followed, at 195,000 and 131,000 a
second, held it between 350 and 560 MiB of a 2 GiB limit.

## With redo and slices

At `26fbcbe`, after [only changes and rows crossed the wire](what-crosses-the-wire.md), with seven of the 32 cores
otherwise busy, one run of `build/engine_bench --seconds 20` gave 70,000 commits a second on one row (p99 under 49 ms),
275,000 two-row transfers with 528,000 evictions a second, and 1,280,000 point reads.

A longer run of the transfers at `9d46140`, 80 s on the idle machine, gave 242,000 a second with 475,000 evictions a
second, and a checkpoint lag that stayed between 457 and 533 MiB.
