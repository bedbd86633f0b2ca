# Slowing commits before refusing them

**In short.** As the log fills, commits are granted space no faster than would use up the remaining room in 0.25 s. They
thus slow to the flusher's pace, and get an error within seconds if it has stopped. The first throttle could take hours
to get there.

## Problem

When storage cannot keep up, commits must be slowed smoothly, and then get an error within 5 s (P4). The first throttle
delayed each commit by up to 100 ms, by the cube of how far it was into the last quarter of the log. It passed its
tests, which used a log of 1 MiB and large commits.

Working out what a stalled flusher would look like at full size showed the flaw: the slower the commits, the longer the
remaining room lasts.

## The two throttles, measured

We measured `Admission` (`src/log/admission.h`) alone in virtual time, with clients that commit 200 bytes and pause
1 ms, and a last quarter of 64 MiB.

| | Delay for each commit (`9dd2dc2`) | Bytes paced at room / 0.25 s (`060aeca`) |
|---|---|---|
| Flusher stopped, 1 client: from the first delay over 1 ms to the error | 8,636 s | 2.7 s |
| 16 clients | 542 s | 2.7 s |
| 512 clients | 18.8 s | 2.7 s |
| Flusher frees 10 MiB every 0.5 s, 512 clients: commits a second | 104,857 | 104,857 |
| their delay: p50, p99 | 3.7 ms, 6.9 ms | 2.7 ms, 13.3 ms |

We kept the second. The room shrinks exponentially, so the time to the limit hardly depends on the load or the size of
the log. It also charges a group of 16 MiB more than one of 200 bytes, leaves a light load alone until the very end, and
needs no second threshold in the protocol. It is less even under a slow flusher, since it follows the checkpoint's steps
more closely.

That 0.25 s, the *horizon*, is a trade-off that we only reasoned about. A page store normally has 100 to 200 MiB of
buffer free, so 0.25 s allows 400 to 800 MB/s. With 1 s, bulk loads would have been held back.

## A bug in the second

The chaos suite found it at full size ([bug 4](bugs-found-by-faults.md#bugs)). With the flushers stalled, a page store's
limit did not stand still but crept on. A commit is refused once it has waited 1.5 s for room, its *patience*, but each
movement began that wait anew, so no error came. And every few bytes of new room cost whoever took them a whole horizon,
so hundreds of clients were given turns ever further ahead, and still trickled after the flushers had resumed. Now each
request has its own patience, and no turn is given further ahead than that.

## Without a majority

The writer also stops granting space as soon as its lease lapses. A commit that is refused has certainly not happened,
which is kinder than one whose fate is unknown.

## Freeing and granting log space, as built

The writer tells the keepers the checkpoint that a majority of the page stores have reached. A keeper frees its log up
to there, or up to where its own page store replays from, whichever is less. It [holds on to more](../docs/internals/repair.md#how-long-may-a-node-be-away) for a member or a page
store that lags, but that room still counts as free. So a dead node pins nothing. When it
returns and no peer has what it needs, it skips to the majority's checkpoint, and its page store [copies the pages
that differ](../docs/internals/repair.md) from the peers. It does the same with a group that is larger than its own limit.

Each report says from where on the keeper wants commits refused, and why: the log limit, a page store that cannot take
more, or a full disk. The writer goes by the majority of those that answer, and whose disks have not hung for a second. It
grants only log space for which a majority have their files, and asks for more where a commit needs it. It grants log space no faster than would use up the remaining
room in 0.25 s, so commits slow down to the flusher's pace. If that has stopped they reach the limit within about a
second, and are refused after 1.5 s more, until there is room again. The last 2 KiB are for markers, so a full log can
still change writers (R10). Once the pages are spread, a sixteenth of the log before those, 16 MiB at most, is spare room.
It takes only the [placements](../docs/internals/placement.md#moving-a-shard) that replace lost stores, for which the checkpoint may be waiting.
