# Pages that outlive a memory node's process

**In short.** With `--keep-memory` the pages lie in System V shared memory. A restarted node goes on with all but the one that it had in hand, and the primary treats it like one that was cut off.

## The problem

When all memory nodes restarted on the slow-motion rig, the primary carried 13% of the load at first, and all of it after 75 s. That stands for 54 minutes at full size. Storage's rate bounds both the misses and the refill,
so no order of refilling could mend it. A crash that a request provokes would hit all nodes at once, and so does an upgrade.

## Where to keep them

| Option | Verdict |
|---|---|
| A file in `/dev/shm` or `/run` | Those hold half and a tenth of the RAM by default, and 64 MB in a container. A node takes 85%, and would get SIGBUS hours after its start. Not built |
| A `memfd` in systemd's store of descriptors | It goes by itself when the unit stops. But `spillway up` has no process that could hold it. Not built |
| A file on a local disk | It would survive a reboot. But the kernel would write every changed page back, and after a power cut any mix of old and new blocks could be left. Not built |
| **System V shared memory** | Chosen. It has no quota by default, an owner and a mode, and a count of its users |

Its key is a checksum of the cluster and the node's name, and so no secret. A node uses a segment only if its own user made it, and nobody else can read it. Otherwise it runs without one, and `status` says so.
The pages had no huge pages before either ([first-touch.md](first-touch.md)). Without the flag the memory is private as before, and an operation costs two more stores.

## What a kill can leave

We first thought that the checksums of the blocks would do, since content is written before its checksums. They do for a torn write. But a page that arrives damaged gets fitting checksums for a moment, before its own checksum is looked at.
So the header names the page in hand, and the next process drops that. This also ends a loop of crashes over one page. `KeptPages.AKillAtAnyMomentLeavesOnlyWholePages` fails without the mark.

The segment also has the newest epoch and the point of the log's history, since a version means nothing without its history. Everything else is left to R2.
The owners of the slots are in a table of their own. In the slots, a start would have had to fault in every page.

## How the primary finds them

| Option | Verdict |
|---|---|
| As for any new incarnation: disown all copies, and adopt what the node lists | It needs no change. But a list of 8 million pages takes 16 s, in which all misses go to storage and no redo follows the copies. It remains the fallback |
| **The welcome names the incarnation whose pages were kept** | Chosen. The holders stay valid, and those of pages that have missed redo were cleared when it could not be sent |

Nodes that restart together come back one by one. At first the refill took the first for the home of all pages, and sent it the others' from storage: a test whose two nodes were 40 ms apart moved them all.
So a node that keeps its pages stays their home for 5 s after its connection has ended, as a late one does.

## When they go

Kept memory that nobody frees is lost to the machine until it reboots. So the flag is off by default, and each owner frees it: `down`, `drain-memory --dir`, a start without the flag, SIGQUIT and `--free-memory`.
The unit restarts with SIGTERM, which keeps the pages, and stops with SIGQUIT, which hands them over as before, since a reboot may follow. It also frees them after a kill for want of memory, or the kernel would go on to the next process.
The unit was not run under systemd.

## Numbers

On the slow-motion rig with two pools of eight nodes, at 5,000 transactions a second, all sixteen were killed and started again 0.3 s later. In two runs the longest delay was 1.1 and 0.9 s, and p99 was normal in the third second.
No figure was taken at full size, where a start must index 8 million pages, and the first use of each takes a minor fault.

## Not built

When the pages really are gone from both pools, the refill still goes page by page, and misses queue for storage instead of being refused.
