# Who talks to the memory nodes, and when

## Problem

At 200,000 transactions a second the primary makes 370,000 fetches, over 16 nodes or 128. A message and its reply
cost 25 to 40 us of processor time in all, mostly in the kernel, for waking the node and being woken. An operation
inside a message costs about 2. So the number of messages is what counts, and every way of lowering it adds delay.

## Options

All three are in commit `1a070ec`, chosen by environment variables; `5434ab8` removes the losers.

- **A link for each worker and node.** No queue is shared and no task is woken across threads. But a batch holds
  only what one worker wants from one node in one turn of its loop.
- **One link for each node, spread over the workers.** Any worker adds to its outbox under a spin latch.
- **One link for each node, on workers that take no clients.**

One 32-core machine with nothing else on it, the main job at scale 512, 512 clients, the range of three runs.
These runs were too short: logging in took most of each, so we give the median latency, which in a closed loop is
512 over the throughput, and not the throughput that was printed.

| | `uniform`: p50 | Messages each | CPU: primary / nodes | `regulars`: p50 | Messages each |
|---|---|---|---|---|---|
| for each worker | 3.3-3.4 ms | 1.47 | 76 / 41-43 us | 2.4-2.5 ms | 0.42 |
| **shared, spread** | 2.6-3.0 ms | 0.23 | 60-69 / 16-18 us | not comparable: still splitting | 0.25 |
| shared, spread, sent every turn | 2.5-3.0 ms | 0.45 | 59-66 / 18-20 us | | |
| shared, on 2 of the 12 workers | 2.8-2.9 ms | 0.22 | 59-63 / 16-18 us | | |

Separate VMs, as in [what-crosses-the-wire.md](what-crosses-the-wire.md), with a round trip of 2.4 to 3 ms under
load. Single runs of 6 s.

| | `uniform` | Messages each | `regulars` | Messages each |
|---|---|---|---|---|
| for each worker | 25,800 | 1.82 | 59,300 | 0.43 |
| shared, spread, paced by the rate of fetches | 46,000 and 47,800 | 0.76 | 69,100 and 70,800 | 0.36 |
| shared, on 1 of the 6 workers | 46,100 | 0.78 | 59,700 | 0.39 |
| **shared, spread, at most one message a millisecond** | 54,300 | 0.27 | 70,500 | 0.20 |

Sharing wins clearly. Links for each worker have a second fault: a fetch on one connection can overtake the
page's redo on another, and then misses. Dedicated workers were no better than spreading.

## When to send

The first rule was a budget: all links together send 40,000 messages a second once fetches are many. It had two
faults. Between machines, where a message is dearer, it never came into force. And on an idle machine it held back
a few clients to save time that nobody wanted: with 64 clients `pool_bench` made 35,000 and 62,000 transfers a
second with it, and 68,000 and 82,000 with the present rule (on a busy machine, so only a hint).

Now a link sends at most once in a typical round trip, up to 1 ms, or 2 ms with many nodes. Round trips grow
exactly when machines are busy or far apart, so the rule needs no constant for the cost of a message. A link that
has been quiet sends at once. All links keep to one beat, so that those on one worker share a system call. Redo
rides along with fetches, or leaves after 4 ms.

## 128 nodes

The standard rig (scale 256, `uniform`, flat out) on 26 cores of a shared Xeon VM, with 12 workers and the same total
capacity; every run of 6 to 8 s after the leaves had split. Another benchmark may have overlapped the second
figure in each pair.

| Memory nodes | Clients | Transactions a second | Of 16 nodes | Messages each | CPU: primary / nodes |
|---|---|---|---|---|---|
| 16 | 512 | 204,000 | | 0.22 | 47 / 14 us |
| 128 | 512 | 129,000 and 148,000 | 63% and 72% | 1.13 | 56-59 / 33-36 us |
| 16 | 1,024 | 259,000 | | 0.11 | 41 / 11 us |
| 128 | 1,024 | 177,000 and 198,000 | 68% and 76% | 0.71 | 45-50 / 23-26 us |
| 16 | 5,000 | 185,000 | | 0.13 | 55 / 13 us |

The target is 70%, so this is on the line, not safely over it. 4 and 64 nodes were not measured.

We expected longer waits to cure it. They do save processor time, but the loop is bound by latency: a fixed 2 ms
cut the messages to 0.47 and the nodes' time to 22 us, and gave 127,000 (1 ms: 134,000). Thicker batches without
more delay would need fewer connections than nodes, such as one for each machine, or a relay. That was not built.

With 2,000 clients and more, a slice can leave probation before its transaction is done with it: 5,000 clients make
2.2 misses a transaction rather than 1.9. A probation that grows with the work in flight would mend that.

## A node that is late

A fixed timeout would turn a stall of the whole machine into half a million reads a second from a storage that
gives 30,000. Three things stand against that. Patience follows the median round trip of all nodes. An answer is
overdue only at a second look 2 ms later, so our own stall is not blamed on the node. And a late fetch is raced,
not moved: it stays with the node, while at most 192 reads are at storage, and those still queued are skipped when
the node answers after all.

It is not perfect. With whole pages on a full link, round trips were uneven as well as long, nodes turned late
and back 188 times in 8 s, and a fifth of the misses went to storage. With slices the link is not full.
