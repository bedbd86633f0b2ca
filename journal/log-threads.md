# The threads behind the log

## Seeing the problem

A million transactions a second write over 200 MB of log a second. No rig of ours has the clients or the primary for that, so
nothing showed what would break behind such a primary. `bench/pump/run` does. Its pump is a task in a real primary, which writes the
redo of payments without SQL: two updates with their proofs, an insert, and now and then as much as a split. All other nodes
are the real ones, with encrypted links, and they check and apply that redo.

The pump overwrites pages, so it must not be in the program that we ship. A first sketch was switched on there by a variable
of the environment. Now `build/pump` is a program of its own, which differs from `spillway` only in how it starts a database node.

The pump sends no fetches, and its pages fit into memory. So a system of full size will cost more than it shows.

## Problem

One thread of the primary ran the log's protocol, encrypted and sent the log to three keepers, and forwarded all redo to the memory
nodes. At 189 MB/s of payments it was 83% busy. When more was offered it reached 202 MB/s, a batch took 300 ms, and it starved
the forwarder, which dropped 321 MB of about 400. Nearly all copies in remote memory were then stale.

## Options

| Option | Verdict |
|---|---|
| The forwarder always on a thread of its own, and each link on another | Not built. The links share the tracker of commits, which would need a latch. Each commit would wait for two more threads to wake, also at the 60 MB/s of the main job, which needs none of it |
| All stays on the log's thread, which hands only large pieces of work to four others | Kept |
| Slow commits when the forwarder is far behind | Not built. The forwarder also waits for memory nodes, so a slow one would hold up commits (R4) |

A write of 64 KiB or more to a keeper is encrypted and sent by that link's *offload worker* (`io/channel/offloaded_socket.h`). The forwarder
moves to its own once it lacks 128 KiB, and stays until it lacks less. So a slow log takes the same path as before, and a log whose
thread falls behind has larger batches, which turns the others on. Both sizes were chosen from the cost of a byte beside that of waking a thread, and
were not tuned. The four threads have no core of their own, so `up` shares out the cores as before.

## Measured

All nodes shared 12 cores of a virtual Xeon, whose other 20 were fully loaded. Files were in RAM, and the build had neither a profile nor link-time optimisation.
There were three storage nodes, four memory nodes and no standby. Each row is one run of 2 s, so small differences mean nothing.

    bench/pump/run 700000 1200000 --seconds 2 --stores 3 --memory-nodes 4 --standbys 0 --pages 4096

| Payments of 270 bytes | Offered a second | MB/s | Dropped, MB | A batch, ms | The log's thread, busy | The forwarder's | Each sender's |
|---|---|---|---|---|---|---|---|
| Before, with 8,192 pages | 700,000 | 189 | 0 | 2.1 | 83% | | |
| Both changes | 700,000 | 188 | 0 | 3.4 | 31% | 27% | 17% |
| Before, with 8,192 pages | 1,200,000 | 202 | 321 | 296 | 97% | | |
| Both changes | 1,200,000 | 204 | 0 | 31 | 37% | 35% | 20% |

The rate did not rise: ten of the twelve cores were in use, and the stores fell behind. A payment costs all nodes together some 13 us: 3.6 on the memory nodes, and 6 on the storage nodes.
At 500 MB/s that would be 24 cores. The split itself costs CPU time: the five threads together take 1.55 us for a payment, where the one took 1.19.

Rows of 2,000 bytes (`--row-bytes`) cost stores and memory nodes far less for each byte, and so show the writer better. More was offered than it took.

| | MB/s | The log's thread, busy | Its time for a payment of 3,640 bytes, us |
|---|---|---|---|
| Neither change | 179 | 86% | 17.5 |
| Only the forwarder is handed over | 195 | 79% | 14.7 |
| Only the sending is handed over | 304 | 57% | 6.9 |
| Both, in two runs | 274 and 335 | 35% and 33% | 4.6 and 3.6 |

At the rate of the main job nothing changes. These runs had two memory nodes and 2,048 pages.

| Cores | Offered a second | | MB/s | Dropped, MB | A batch, ms | The log's thread, busy |
|---|---|---|---|---|---|---|
| 12 | 250,000 | Neither change | 68 | 0 | 0.29 | 60% |
| 12 | 250,000 | Both | 68 | 0 | 0.29 | 60% |
| 2 | 60,000 | Neither change | 16 | 0 | 0.55 | 23% |
| 2 | 60,000 | Both | 16 | 0 | 0.60 | 22% |
| 2 | 400,000 | Neither change | 55 | 30 | 865 | 19% |
| 2 | 400,000 | Both | 30 | 0 | 75 | 7% |

Only in the last row did an offload worker take 1% of a core. Two cores that are overloaded take less log than before. The memory nodes there
apply all redo, where they got a fifth of it, and far less log piles up in the tail.

## What is left

**We aimed at 500 MB/s at least, and have not shown it.** By their CPU time, the log's thread and the forwarder would each be full at 550 to 700 MB/s of payments, and a sender
at over 1,000. That is an extrapolation.

- In the last row, the busiest thread was that of a keeper, at 81 and 90%. One keeper fell out of the primary's tail, and fetched the log from its peers.
- The log's thread still copies each batch twice for each keeper: out of the tail, and into the channel's queue.
- The forwarder still drops redo if the memory nodes all lag by a whole tail. That is the price of R4.
- The main job was not measured on the standard rig, nor were payments beside a load. Bulk log is handed over, and may then wait for a core.

## Wrong guesses

The first version gave `WorkerSet` a virtual function and `Channel` a mode. Nearly every file includes the former, and the latter needed none: a layer on the
socket does the same, and the channel's order and limits hold without a change.
