# What is left to gain behind the primary?

**Little, without a new design.** The floor of 5 us for the memory nodes, the aim of 3 us for the storage nodes, and [the three floors of the log's rate](floors-behind-the-primary.md) are still not shown.
All runs here had 12 cores of an EPYC of family 26, whose other 20 were overloaded, and neither a profile nor link-time optimisation.

## Where the time goes

This is the main job at scale 1024, flat out at 136,000 transactions a second on the machine's disk, for 20 s.

| For a transaction | CPU time, us | Of which |
|---|---|---|
| Memory nodes, for 4.3 operations | 7.3 | The kernel 23%, preloads 23%, checksums 12%, decoding and the index 8% |
| The keepers' threads | 3.8 | Over half is the kernel's waking and the exits to the virtual disk |
| The stores' filing | 2.2 | No function has over 0.23 us |
| Their flushing | 1.0 | Following chains 0.23 us, copies 0.16 |

| For a transaction, on all three storage nodes | Bytes written |
|---|---|
| The keepers, for 550 bytes of log | 667 |
| The page stores | 358 |

**We had thought that the stores wrote half of the bytes.** Each writes 119, which is two thirds of the log, since hot pages become images and headers are left out. A payment's row alone is 70 of them, and the new halves of split leaves are most of the rest.
That run had no merge and no fold, so it is about the least that three copies can cost. Compression would save perhaps a fifth on the yardstick's rows, for CPU time that is short too. Nothing was changed there.

## The memory nodes

An operation touches three pages of 4 KiB, each of which takes a nested walk through the page tables. The processor makes several walks at once only if few instructions lie between them.

| Change | Found | Kept |
|---|---|---|
| Loops that do nothing but touch each such page, for 32 operations at a time instead of 16 | 7.12 and 6.98 us fell to 6.88 and 6.78, in two clusters side by side at 60,000 a second | Yes |
| Huge pages, [once more](first-touch.md) | In `memory_node_bench` a payment's leaf took a quarter less. But their first touches were half of that program's time | No |

The walk to the fences, at the end of a page, could go if short fences were kept beside the header. That is a change of the page's format.

## Stores that have fallen behind

    bench/pump/run 450000 --stores 32 --zones 3 --pause 12 --pause-seconds 0.4 --seconds 12 --memory-nodes 1 --up remote_memory=64MiB --pages 65536 --standbys 0

At 122 MB/s the stores caught up. At 147 they did not, and the last was 759 MB behind after 14 s. A read of old log passes through three threads, and the next begins only once a store has taken it. So we guessed that
the chain's latency was the limit, and had each read begin right after the one before, up to 8 MiB ahead.

| Two runs each, in turn | Before | With that |
|---|---|---|
| The last store's lag at the end, MB | 27, 42 | 200, 122 |

**It was no better, and was taken back.** The history has it as "Read up to 8 MiB ahead of stores that are behind". All nodes together took 20 to 23 us for a payment, so these rates fill 12 cores, and no thread was half busy.
Whether latency is the limit at 400 MB/s can be told only on a quiet machine of 32 cores.

## The target's number of nodes

One cluster had 64 storage nodes and two pools of 128 memory nodes, in three zones, which makes 325 processes. It served after 6 s and was Healthy after 10, and `status` took 0.3 s. A memory node took 37 MiB at most, with its pages.
Under the main job at scale 2048, a store, a memory node and then the primary were killed. The books balanced. The 12 cores carried only 12,000 of the 20,000 transactions a second that were offered, so the run says nothing about delays.

`directory_bench --pages 400000000 --memory-nodes 128` had counted all pages as lost after 50 s, in a process of 6.4 GiB. Another task on that worker waited 1.5 ms at p99.9, and 6 ms at most.

## The audit at the target's size

It was not run, and by arithmetic it does not fit. A pass over 6 TB takes some 45 minutes, in which a million transactions a second write 500 GB of log. That is twice the default `--history-limit`, which can be raised.
But a leaf is read as of the snapshot by undoing its records one by one, and the pass would meet about two billion of them, each a random read of a file that no RAM holds. The history would have to be sorted by page, or the stores would have to
[serve old versions](large-page-store.md#reading-the-past). Until then the guide says to audit a range of keys at a time.
