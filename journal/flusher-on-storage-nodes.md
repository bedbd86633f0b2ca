# Why the flusher runs on the storage nodes

## The problem

Log can be freed only when the pages that it changes are durable. Someone has to make those pages. LegoBase, the
closest relative, takes them from the memory nodes, which hold the dirty ones anyway, and so storage never applies redo.

## Options

| | Images from the memory nodes | Images from redo, on the storage nodes |
|---|---|---|
| What a checkpoint moves | Every page that changed, whole, to three nodes | Nothing over the network. Redo goes to disk at its own size |
| What it waits for | Every memory node, and the primary for the pages that never leave its cache | Its own disk |
| A memory node dies | Its dirty pages must be rebuilt from the log first, so redo has to be indexed by page after all | Nothing happens |
| Trust | A memory node's copy becomes the truth, on the word of a checksum and a version | Memory nodes stay a cache |
| With no memory nodes | Needs a second path | The same path |

The first row decides by arithmetic. Between two checkpoints, 1 GiB of log is 17 million records on 400,000 pages, so every
page is dirty. That is 6 GiB of images for each GiB of log, on each of three nodes. At 46 MiB/s of redo it would be 276 MiB/s
a node, and 830 MiB/s for the three, over the network and onto the disk that commits wait for. The same load measured 50 MiB/s
a node beside the log, with runs. On the reference ledger of 1.5 TB, almost every record would dirty a page of its own, and
the factor would be 270 instead of 6.

The second and third rows are the three failures in the design: the checkpoint must never wait for a memory node.

## What it costs

Redo is applied on three nodes instead of none. A whole storage node, keeper included, took 0.68 cores at 800,000 records a
second, or 0.85 us a record. A page from storage takes up to 8 disk reads instead of one; 1.67 on average under 15,000 reads a
second.

The figures for the left column above are reasoned, not measured.
