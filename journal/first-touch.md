# Huge pages in a memory node

**In short.** The first touch of a huge page of memory stopped a memory node for milliseconds, and all clients with it.
Memory that grows while transactions wait for it now has small pages (`524fbe4`).

Touching ahead on another thread has [since been built](repair-at-full-speed.md#the-refill), for the pages of a refill.

## Problem

At 90% of the flat-out rate, all clients stalled for 15 to 45 ms about every 1.8 s, and the p99 was 33 ms around a
median of 2.7. The disk was calm. But now and then some dozens of fetches were
[raced against storage](late-memory-nodes.md), so a memory node had been silent for 20 ms.

A memory node took its memory as it needed it, in huge pages. A test program showed that on this virtual machine the
first touch of one takes 2 to 7 ms, as the host has to find the memory too. Within a millisecond or two most clients
want something from the node that has stopped. And since new pages are spread evenly, all 16 nodes need their next 2 MiB
at nearly the same moment.

## Options

| Option | |
|---|---|
| Touch everything at the start | Not built. 40 s of CPU for the rig's 16 GiB, while a restarted node is needed most, and a cluster that is given more than it will use would take it all |
| Touch ahead, on another thread | Not built. That thread stops some core for as long, and on a full machine it is one that matters |
| **Small pages** | Kept. A new database page costs four small faults, and every access a longer walk through the processor's page tables |

The primary's frames keep their huge pages: they are all in use within seconds. The log's tail fills slowly, so it got
small pages too, which undid a part of `8b52d97`.

## Also tried

Huge pages for the primary's heap, by collapsing it in the running process: 23 to 24 us of user time a transaction
before, and 22 to 25 after. Not kept.

## What it gained

Less than we hoped, as far as we can tell. In the two runs that we watched afterwards, 150 s in all, no fetch was raced
against storage, where before dozens a second often were, and the stalls every 1.8 s were gone. But two alternating
pairs of runs drowned in the host's noise, so we have no figure for what the longer walks cost, and
[rarer stalls](where-the-time-goes.md) remain.

## Later: what the longer walks cost

A profile of the memory nodes showed them stalling in their preloads, which points at the page tables. So we tried huge pages again: two runs each in turn, on 12 cores
of an EPYC at scale 2048.

| | Small pages | Huge pages |
|---|---|---|
| The memory nodes' own time for a transaction, us | 6.5, 6.1 | 5.6, 5.6 |
| Their time in the kernel, us | 3.7, 2.7 | 4.8, 4.1 |
| p99.9, ms | 26, 16 | 32, 37 |
| Loading, s | 5.2, 5.0 | 6.0, 5.9 |

The walks cost under a microsecond, and the first touches give it back. Small pages stay. In the storage nodes the largest item of our own was following the links of a
page's buffered redo, at 0.7 us. Loading a link without a copy changed nothing, since the time is in the cache misses. In both kinds of node a fifth of the time goes into being woken.
