# What does a full memory node do?

**In short.** It compresses leaves with LZ4, in blocks of 1 KiB. A pool then holds 2.4 times its size in realistic rows, at 71% of the rate of one that has room. The floor was twice at 80%, so the rate misses it.
[The manual](../docs/internals/memory-protocol.md#compression) describes the result.

## The problem

RAM is the user's main cost: the target needs 128 machines of it. And a pool that is too small falls off a cliff, since a miss then costs 30 times as much and storage serves only so many.

## Measured

`bench/full_pool` ran at scale 1024 on 12 cores, with files in RAM, 8 memory nodes, and neither a profile nor link-time optimisation. The ledger had 1,510 MiB and grew by 5%. Each row is one run of 6 s.
The machine's other cores were overloaded, so every CPU time is about twice that of a quiet one.

| Program | Pool, MiB | Held, MiB | Transactions a second | Reads from storage for each | The memory nodes' CPU time for each, us |
|---|---|---|---|---|---|
| Without compression | 768 | 768 | 26,000 | 1.4 | Not comparable |
| zstd | 3,072 | 1,607 | 126,000 | 0 | 11.3 |
| zstd | 768 | 1,567 | 75,000 | 0 | 44.7 |
| LZ4 | 3,072 | 1,620 | 140,000 | 0 | 10.9 |
| LZ4 | 768 | 1,584 | 98,000 | 0 | 32.8 |
| LZ4 | 640 | 1,546 | 100,000 | 0.02 | 32.6 |

The yardstick's own rows are random text, so only the payments' free space and keys shrink. With 1,630 MiB of them and a pool of 1,450, the rate was 107,000 with no reads from storage. Without compression it was 87,000.

On one machine the memory nodes take their time from the primary. On their own machines they have cores to spare: 20 us more at a million a second are a third of a core on each of 64.

## The codec

Both were built, and the history has zstd as "Compress the cool leaves of a full memory node before giving any up". These ratios are for the benchmark's rows, in blocks of 1 KiB. The free space of leaves comes on top.

| | Wallets | Payments |
|---|---|---|
| LZ4, with 4 KiB of rows as its dictionary | 2.58 | 1.87 |
| The same with 8 KiB | 2.62 | 1.89 |
| zstd at level 1, with those 4 KiB | 3.50 | 2.10 |

So zstd would hold about a fifth more, and it also shrinks random text in base64, which LZ4 does not. But it kept only 60% of the rate. With other, more regular rows we also timed single blocks, in microseconds:

| A wallet's block | Ratio | To compress | To expand |
|---|---|---|---|
| LZ4, 1 KiB, no dictionary | 1.9 | 1.9 | 0.4 |
| LZ4, the whole leaf | 3.2 | 16 | 3.7 |
| zstd, 1 KiB, no dictionary | 2.4 | 9.5 | 3.9 |
| zstd, 1 KiB, with a dictionary | 4.6 | 3.9 | 1.8 |
| zstd, the whole leaf | 4.7 | 44 | 16 |

Under uniform traffic every use is of a cool leaf, so whole leaves were out of the question. Keeping redo beside the blocks, and applying it at each fetch, would save the compression of most changes. By our arithmetic
it costs a sixth of the ratio and saves a quarter of the time. It was not built.

## A block is a slice

The node already cuts slices, and redo already applies to them. So a fetch or a record expands its blocks into a slice that knows the leaf's free space, and runs the code that every page uses. No rule of redo is written twice.
The tests compare each answer, byte for byte, with that of a leaf that was never compressed.

## Where the leaves lie

They must be kept across a restart, and stay within the node's bound, so they share the slots of the whole pages.

| Option | Verdict |
|---|---|
| The heap, with slots given back to the system | Nothing would bound its fragmentation, and a restart would lose it |
| A slot cut into equal cells | It wastes a sixth, and cannot hold a leaf that shrinks by less than half |
| Chains of small chunks | A miss in the TLB for each chunk, and slots never come free again |
| **Size classes whose cells lie end to end through their slots** | Chosen. The last cell of a class fills any gap, so there is no collector |

## Which leaves

We first meant to compress whatever the clock would have dropped. But a ledger keeps appending, so in the end its hot set would be compressed, to keep rows that nobody reads. One bit for each page cannot tell those from lukewarm ones, since
the hand speeds up as it finds less. So each page notes the period of its last use, and a page in use is compressed only if no other is idle or unproven (RP2).

The primary's parking, refill and directory all go by a node's capacity. The node starts to compress at 31/32, just before the refill would take it for full, and then reports what it expects to hold. Once it has had to give pages up, it reports what it has.

## What stands in the way

In a profile of the nodes, compressing took 24% and expanding 5%. Copies took 20%, checksums 6% and the preloading of cells 7%, since each use copies and checks the whole cell, and a change writes all of it back.
The next step is a list of the blocks at the start of the cell, so that a use touches one block, with a few spare bytes after each.
