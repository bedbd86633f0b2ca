# Who talks to the memory nodes, and when

**In short.** A message costs far more than its bytes. So all of the primary's workers share one connection, or *link*,
to each memory node (trade-off 5), and a link sends at most about once in a round trip. Between machines, waiting longer
made fetches faster.

## Problem

At 200,000 transactions a second the primary makes 370,000 fetches, over 16 nodes or 128. A message and its reply cost
25 to 40 us of processor time in all, mostly in the kernel, for waking the node and being woken. An operation inside a
message costs about 2. So the number of messages is what counts, and every way of lowering it adds delay.

## Options

All three are in commit `1a070ec`, chosen by environment variables; `5434ab8` removes the losers.

- **A link for each worker and node.** No queue is shared and no task is woken across threads. But a batch holds only
  what one worker wants from one node in one turn of its loop.
- **One link for each node, spread over the workers.** Any worker adds to its outbox under a spin latch.
- **One link for each node, on workers that take no clients.**

The first table is from one 32-core machine with nothing else on it. It gives the range of three runs of the main job,
at scale 512 with 512 clients. "Each" means for each transaction. These runs were too short: logging in took most of
each, so we give the median latency, which in a closed loop is 512 over the throughput, and not the throughput that was
printed.

| | `uniform`: p50 | Messages each | CPU: primary / nodes | `regulars`: p50 | Messages each |
|---|---|---|---|---|---|
| for each worker | 3.3-3.4 ms | 1.47 | 76 / 41-43 us | 2.4-2.5 ms | 0.42 |
| **shared, spread** | 2.6-3.0 ms | 0.23 | 60-69 / 16-18 us | not comparable: still splitting | 0.25 |
| shared, spread, sent every turn | 2.5-3.0 ms | 0.45 | 59-66 / 18-20 us | | |
| shared, on 2 of the 12 workers | 2.8-2.9 ms | 0.22 | 59-63 / 16-18 us | | |

We later ran that commit again, on a Xeon, and took the rate from the primary's own count of commits. Two runs of 8 s
for each cell, after the [wave of splits](loading.md) that then followed a load; CPU is for the primary and for all
memory nodes, in us.

| | `uniform`, thousands | Messages each | CPU | `regulars`, thousands | Messages each | CPU |
|---|---|---|---|---|---|---|
| for each worker | 185, 193 | 1.31 | 50-53 / 26-28 | 224, 203 | 0.52-0.82 | 40-46 / 14-20 |
| **shared, spread** | 196, 200 | 0.17 | 45-46 / 13 | 242, 195 | 0.13-0.15 | 37-40 / 9-10 |
| shared, on 2 of the 12 workers | 186, 198 | 0.17 | 41-44 / 12-13 | 235, 222 | 0.14-0.15 | 34-38 / 9-10 |

With cores to spare the rates cannot be told apart. Links for each worker cost a quarter to a third more CPU in all.

The next table is from separate VMs, as in [what-crosses-the-wire.md](what-crosses-the-wire.md), with a round trip of
2.4 to 3 ms under load. Single runs of 6 s.

| | `uniform` | Messages each | `regulars` | Messages each |
|---|---|---|---|---|
| for each worker | 25,800 | 1.82 | 59,300 | 0.43 |
| shared, spread, paced by the rate of fetches | 46,000 and 47,800 | 0.76 | 69,100 and 70,800 | 0.36 |
| shared, on 1 of the 6 workers | 46,100 | 0.78 | 59,700 | 0.39 |
| **shared, spread, at most one message a millisecond** | 54,300 | 0.27 | 70,500 | 0.20 |

Sharing wins clearly. Links for each worker have a second fault: a fetch on one connection can overtake the page's redo
on another, and then misses. Dedicated workers were no better than spreading.

## When to send

The first rule was a budget: all links together send 40,000 messages a second once fetches are many. It had two faults.
Between machines, where a message is dearer, it never came into force. And on an idle machine it held back a few clients
to save time that nobody wanted: with 64 clients `pool_bench` made 35,000 and 62,000 transfers a second with it, and
68,000 and 82,000 with the next rule (on a busy machine, so only a hint).

The second rule (`7003c41`) was that a link sends at most once in a typical round trip. Round trips grow exactly when
machines are busy or far apart, so it needs no constant for the cost of a message. A link that has been quiet sends at
once. All links send at the same instants, the *beat*, so that those on one worker share a system call. Redo rides along
with fetches, or leaves after 4 ms.

That rule had a cap of 1 ms, or 2 ms with 128 nodes. With it, 128 nodes on one machine gave 63 to 76% of 16, and 64
nodes on separate machines 46%.

### Wrong guess: that waiting was what made separate machines slow

A fetch took 2.9 ms where an idle round trip took 1. We suspected the wait for the beat, and the log's hold of 0.5 ms.
To see, a working copy changed both every 3 s under one running load, so that drift hit all settings alike. Each cell is
2 to 4 s of `uniform` with 512 clients on [separate machines](separate-machines.md), in thousands a second, and
the mean round trip in ms.

| A link sends | 16 nodes | Round trip | 64 nodes | Round trip | Messages a second, 64 nodes |
|---|---|---|---|---|---|
| at once | 37 | 4.6 | | | |
| every 0.5 ms | 41 | 3.7 | | | |
| every 1 ms (the cap) | 44 | 3.4 | 19 | 8.9 | 34,000 |
| 2 ms | 51 | 2.8 | 21 | 7.9 | 27,000 |
| 3 ms | | | 22 | 7.1 | 22,000 |
| 4 ms | | | 34 | 4.4 | 16,000 |
| 6 ms | | | 40 | 3.6 | 11,000 |

It was the opposite. Nothing stops and waits; all of the primary's packets pass through one tunnel, a single thread, and
each message lengthens every round trip, the log's and the clients' too. Even at 15,000 transactions a second, sending
at once had a worse median (8.0 ms) than waiting 2 ms (6.8). The cap had switched off the feedback just where it was
needed. Holding the log's batches for up to 1 or 2 ms gained some 5% there, and was left as it is.

The same on one machine (27 cores, scale 1024, before nodes had cores of their own):

| A link sends | 16 nodes, round trip 0.35 ms | 128 nodes, round trip 0.6 ms |
|---|---|---|
| at once | 197 | 150 |
| once a round trip | 223 | 153 |
| every 1 ms, on one beat | | 169 |
| every 1 ms, each worker, or each link, on a beat of its own | 213 | 143; 159 |
| every 2 ms, likewise | | 137; 136 |

### The present rule

In all four cases the best wait is about one round trip with 16 nodes, and up to two with many. So it is the round trip
times 1 + nodes / 128, up to 8 ms (`7a943bb`, `src/memory/pace.h`), or [less for fewer than 16 nodes](separate-machines.md#what-was-changed). [journal/scale-out.md](scale-out.md) has the
results. On one machine, part of the gain is from giving each node a core to itself, which came at the same time.

Uniform traffic over many nodes makes small batches whatever we do; the rule only finds the wait that does the least
harm. These would avoid the problem, and were only reasoned about:

| Option | Why not |
|---|---|
| A relay for each group of nodes | The primary sends fewer messages, but the nodes get as many, and the extra hop costs as much as the longer wait |
| Fill few nodes first | Nodes are to be filled in proportion, and a full cluster has the problem again |
| Put the pages of one transaction on one node | Halves the messages at best, and needs to know the schema |
| Datagrams | Most of a message's price is the wake-up or the tunnel, not TCP. Order and TLS would have to be built again |

Also tried: having the node send a full leaf whole at once, to save a split its second round trip. The p99 did not move
(12.4 and 13.3 ms), though few leaves were splitting in that run. It was not kept.
