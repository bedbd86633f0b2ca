# Rebuilding a storage node without holding up the commits

**In short.** A wiped storage node used to copy so fast that payments waited for seconds. It now takes the log in small
pieces, and its copy of the pages rests after each write, the longer the more the disk struggles. A rebuild under load
takes half as long again.

[repair.md](repair.md) has since changed two things: several extents and several pieces of log may be under way at once.
[repair-at-full-speed.md](repair-at-full-speed.md) has bounded the rests, and spared them to nodes without a log.

## Problem

A wiped storage node must fetch about 1 GB of log and 6 GB of pages while payments go on, and none may wait 1 s. That
held at 93,500 transactions a second, and failed at 120,000 (1.41 s). At 200,000 it was 6.4 s. No commit was ever stuck:
the nodes' metrics showed the rig doing 130,000 to 170,000 for 24 s, and the clients' backlog growing. With 512 clients
the rate is 512 over the latency, so a sync of 0.8 ms instead of 0.3 halves it. On the rig all nodes share one disk,
which serves one request at a time.

## What was tried

`test/chaos/run limits --rate 200000 --faults storage-wiped` on a 32-core Xeon, one run each. Each line adds its change
to those above it, except that the second line's was dropped. "Voting at" is when the node had caught up and had its
vote back.

| | Lowest rate, thousands | Longest wait | Voting at |
|---|---|---|---|
| Pages at up to 256 MiB/s, and the log in pieces of 1 MiB | 133 | 6.4 s | 37 s |
| Both ends of a copy rest for twice as long as they have worked | 134 | 4.2 s | after 80 s |
| Only the receiver rests, three times as long, and far longer until the log has caught up. Its keeper syncs every 4 ms and writes no zeros | 141 | 3.7 s | 73 s |
| The log comes in pieces of 128 KiB. A rest grows with the square of a slow write, and is shorter after a usual one | 200 | 0.04 s | 55 s |
| The same at 190,000, with 2.5 GB of other writes during the load | 121, for a second | 1.2 s | 51 s |

After the last run, the rebuilt keeper's gain on the log was halved, since the pages take longer in any case. The
[whole table](fault-results.md) then ran once, at 199,200: the longest wait was 0.37 s, and the node voted at
57 s.

**The lines are not quite comparable, because the disk has two states.** A plain loop of direct writes runs at 1.6 GB/s
for about 22 GB. Then for some 25 s, up to a third of the writes take over 1.5 ms instead of 0.15, and hold up
everything behind them. We take that for the host's limit on dirty pages. A load writes 22 GB to new places, so the
fault, 20 s later, sometimes meets the slow state and sometimes not. The fourth run did not, and the fifth was made to.
That is why the rest follows the slow writes and not a fixed rate: a rate that is harmless in the slow state does not
finish in time, and the reverse.

## What was chosen

It is all in `290935f`.

- **Small pieces** (`log/keeper/catch_up_pace.h`). A commit that arrives behind a piece waits for all of it, on the
  peer's thread and at the disk. On a long link the pieces grow until they keep up with the pace.
- **A keeper that counts for nothing syncs seldom**: 200 times a second instead of 3,400. It also skips the zeros that
  prepare a segment, which had doubled its writes.
- **The copy rests** (`storage/repair/copy_pace.h`), by how a write compares with the usual one, so no constant
  describes a disk.
- **The log goes first.** The copy sees from the versions of its pages that the log is far behind, and needs no word
  from the keeper.

The price is that a rebuild under load takes half as long again, and the data has only two copies meanwhile. With no
commits nothing rests. On separate machines the receiver's disk says little about its peers', and what protects them is
the cap of 256 MiB/s.

## Only reasoned about

- Starting the keeper at the log's end, and admitting it once the checkpoint has passed that point. It saves the 1 GB,
  but if another keeper dies meanwhile, this one must go back for the old log before anything can commit.
- Pacing by the primary's commit latency. It measures the harm itself, but what is normal differs tenfold between one
  machine and several.

## Wrong guesses

- That the copy of pages was the cause. With the copy down to 10 MB/s the rate was as low as before.
- That the peers served the copy on the keeper's thread. They do not.
- That batches held back by the writer made slow syncs count threefold. Holding them for 0.1 to 0.5 ms, with one or two
  in flight, gave the same rate within the noise, also beside a disk hog.

## Slow keepers and slow links, as built

Nothing waits for one keeper. A slow one is sent more as it makes room. One that needs log which has left the writer's
memory is told to fetch it from its peers. A peer answers if it has adopted the same epoch, and so has fenced every
earlier writer, or if both sides know the bytes to be durable. If commits have waited for half a second, and the keeper
gets nothing, the writer fetches that log for it, and so it does at once if there is no majority without that keeper. If the peers have
freed it, the writer tells the keeper to skip to the checkpoint. So the keepers need not reach each other for the log. Page stores that
cannot reach each other go by a [tunnel](../docs/internals/channel.md#tunnels) through the primary.

No more log is on its way to a keeper than has arrived there in the last 0.18 s, plus as much again, but at least 16 KiB and at most 128. So the rounds of the lease
never queue for long behind it, and reads go on while a slow link is full. Below about 10 Mbit/s for each keeper the lease may run out all the same. The 128 KiB
then become 4, and double every 5 s, and for the first 10 s the time is halved. For a keeper whose best round trip is longer, the time is a quarter more than that. A group that is larger than
this allows, or than 1 MiB, travels in pieces of up to 256 KiB. Each is answered, and counts as a heartbeat, so it neither ends the
connection nor lets a standby take over.
If the durable position stands still for 3 s, as when the keepers' disks hang, the writer takes no further commits.

A keeper that is more than 8 MiB behind paces itself, so that it does not slow the others
([why](catching-up-beside-commits.md)). It takes the log a quarter faster than that grows, plus 48 MiB a
second, or plus 24 if it is incomplete. If the log stands still, it takes all it can. An incomplete keeper counts for no
commit, so it gathers for 4 ms before each sync.
