# Latches that readers do not write to

**In short.** Readers of an inner page announce themselves in a cache line of their own, instead of counting themselves
in the page's latch. Point reads from the local cache rose by half.

## Problem

The [replacement policy](replacement.md) writes nothing on a hit of a hot page. But a hit still wrote one shared cache
line, the page's latch, once to take it and once to let go. Every descent begins at the root, so for a root that is the
same line for all cores.

## Options

| Option | |
|---|---|
| Optimistic reads, which check a version afterwards | Only reasoned about. They would write nothing at all, but every reader of a page would have to survive half-written bytes, and ThreadSanitizer could no longer check any of them |
| **Let the latch favour readers** (`b7f10a4`, `src/pool/local/page_latch.h`) | Chosen, for inner pages. A writer, who is rare there, has to look through all threads' announcements. The idea is Dice and Kogan's BRAVO |

## Measured

`engine_bench read --data 128mb --memory-nodes 0`, with 12 workers, in three alternating runs on a busy machine, gave
5.3, 4.8 and 4.6 million point reads a second before, and 7.5, 7.8 and 6.6 million after.
