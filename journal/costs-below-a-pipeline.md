# What is left to remove below a pipeline

**In short.** When one connection sent many transactions, only the first used the leaves that had been found for all of them. Keeping those hints took 7% off the workers' CPU time.
Preloading a whole chunk of a store's redo buffer took 5% off that store's thread. Nothing else that we tried gained what we could measure in a cluster, and the memory nodes are as dear as they were.

## How it was measured

Temporary switches were flipped in the running nodes, in turns of about 60 ms and in random order, 60 to 130 times each. A range is twice the standard error.
All ran on 12 cores of a Xeon VM whose other 20 were full of compilers, from a build without link-time optimisation or a profile. **So the microseconds are high, and only the ratios count.**

- *Rig:* scale 1024 in memory-backed files, four workers, 16 memory nodes on two cores, three storage nodes on two, and a standby. The books balanced after every series.
  `load_generator` had either 512 connections with one transaction in flight, which kept the workers 94% busy, or 64 with 16, which kept them 84% busy.
- *Pump:* `bench/pump/run` at 400,000 payments a second, with three storage nodes and 65,536 pages. The times are sums over the three nodes.
- *Node:* `memory_node_bench`, changed so that the variants took turns with each request. Two equal variants differed by up to 3.4%.

## The primary

With 16 in flight, `Navigator::descend` was 7% of the profile, under reads whose leaves had just been fetched. A connection fetches for 48 statements at once, which is about ten transactions.
But the hints were cleared at the end of each transaction, so nine of the ten descended each tree again, one key at a time. They also lost the preloading of the rows ahead, which goes by the same hints.

Now a transaction drops the hints up to the last that it has used. Two rules keep the rest from lingering after a failed request. A transaction that looks for a hint and finds none drops all.
And none begins with hints that are over a second old, since a repair can leave a leaf that no tree leads to, and that still claims its keys.

| Change, each by itself | In flight | The workers' CPU time | Kept |
|---|---|---|---|
| **Hints outlive their transaction** | 16 | -7.3% ± 2.4, from 33.3 to 30.8 us | Yes |
| No second look at the leaves of a large fetch | 16 | -0.5% ± 1.6 | No |
| No capture for the change feed, which is unsafe | 1 | -0.9% ± 2.6 | No |
| The same | 16 | About -1.5% ± 2.3 | No |
| No clock and no statistics for each statement, which would empty `pg_stat_statements` | 1 | -1.8% ± 2.0 | No |
| The same | 16 | About -2.0% ± 2.3 | No |
| CRC-32C of up to 256 bytes by the processor's instruction, without the library | 1 | 0.0% ± 2.2 | No |

The rows for the capture and the statistics are bounds: a safe design would gain less. For an unpublished table the capture only notes that the table was written, and reserves a place that keeps the first slot from beginning inside the commit.
In the profile, the proof in the redo is 0.3%, and neither the snapshot floor nor the session's profile shows.

Commit batches for one connection were not built. [Batches gained nothing with up to 14 workers](commits-in-batches.md), and a connection that runs alone would have to hold its rows from one transaction into the next.

With 16 in flight and the hints kept, the primary's time goes here. No function of ours has over 2% by itself.

| | Share, % |
|---|---|
| Running statements, without the commit | 21 |
| Making keys, descending and asking for leaves | 14 |
| The commit | 8 |
| SQL's bookkeeping around each statement | 8 |
| Checking and installing slices | 7 |
| Sending to clients | 5 |
| Decoding each Bind, once to look ahead and once to run it | 4 |
| The rest: the kernel, the links, the log's thread and the scheduler | 33 |

## The storage nodes

At 100,000 transactions a second the three nodes took 10 to 14 us, and nearly half of that was the kernel's. A batch of the log costs each keeper two wakes and a message, whatever its size, so that part shrinks as the rate grows.
In the pump, the keepers' threads took 2.3 us for a payment, the stores' 3.0 and the flushers' 3.2. So no thread of a node took much over a microsecond.

| Change, each by itself | Found | Kept |
|---|---|---|
| **A new chunk of the redo buffer is preloaded whole, not only its first quarter** | The store's thread: -6.4% ± 3.2, and in a second run -3.1% ± 3.3. On the rig it was lost in the noise of ± 4.5 | Yes |
| The store lets redo gather for 10 ms and up to 512 KiB, not 2 ms and 128 KiB | All threads on the rig: -5.2% ± 6.1, -1.5% ± 5.9 and -2.8% ± 4.2. The store's in the pump: -3.0% ± 3.3 and -1.1% ± 2.8 | No. A read of a fresh page would wait behind more redo |
| An image is sized once, and not appended to three times for each entry | The flusher's thread: -3% ± 13 | No |
| The keeper hands out its log without zeroing the buffer first | The keeper's thread: -0.8% ± 3.2 | No |
| The flusher preloads chains into the second-level cache only | The flusher's thread: +3% ± 13 | No |

## The memory nodes

They took 8 to 11 us on the rig, of which the kernel had 21 to 26%. In the benchmark a fetch and its redo took 1.5 to 1.9 us, without sockets and without other nodes on the core.

| Change, each by itself | Node | Rig | Kept |
|---|---|---|---|
| Preloads go to the second-level cache only | -3 to -7% | -2.2% ± 1.8, and -0.9% ± 2.7 with the next row | No |
| The first slots are preloaded with the header | -1 to -3% | No gain | No |
| Blocks are checked by the processor's CRC instruction, not by XXH3 | -5 to -8% | Their share of the profile went from 9 or 10% to 9% | No |
| The headers for the next 16 operations are preloaded early | No gain | Not run | No |
| Huge pages, by collapsing the memory of running nodes | Not run | 7.9 to 8.4 us, against 8.4. This was one series before and several after | No, for [their stalls](first-touch.md) |

## Wrong guesses

- That the capture and the statistics were the next bottlenecks. Together they are under 4%. The largest removable cost was on no list, and showed only in a profile with many in flight.
- That a gain in `memory_node_bench` carries over. The other preloads, the CRC and the sizing of images together took 9 to 15% off it. In real nodes the preloads gained 2% at most, and the checksums mostly wait for memory.

## Worth another look

Collapsing the primary's heap into huge pages, with 2,048 connections, took the workers from 49.0 us to 46.1 and 47.0. That is one series before and two after, and [earlier tries](first-touch.md) found nothing.
It would also need an answer for the stalls of a first touch, and for memory that is no longer given back.
