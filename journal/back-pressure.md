# Slowing commits before refusing them

P4 wants commits slowed smoothly, and then an error within 5 s. The first throttle delayed each commit by up to 100 ms, by the
cube of how far it was into the last quarter of the log. It passed its tests, which used a log of 1 MiB and large commits.

Working out what a stalled flusher would look like at full size showed the flaw: the slower the commits, the longer the
remaining room lasts. We measured `Admission` alone in virtual time, with clients that commit 200 bytes and pause 1 ms, and a
last quarter of 64 MiB.

| | Delay for each commit (`9dd2dc2`) | Bytes paced at room / 0.25 s |
|---|---|---|
| Flusher stopped, 1 client: from the first delay over 1 ms to the error | 8,636 s | 2.7 s |
| 16 clients | 542 s | 2.7 s |
| 512 clients | 18.8 s | 2.7 s |
| Flusher frees 10 MiB every 0.5 s, 512 clients: commits a second | 104,857 | 104,857 |
| their delay: p50, p99 | 3.7 ms, 6.9 ms | 2.7 ms, 13.3 ms |

We kept the second. The room shrinks exponentially, so the time to the limit hardly depends on the load or the size of the log.
It also charges a group of 16 MiB more than one of 200 bytes, leaves a light load alone until the very end, and needs no second
threshold in the protocol. It is less even under a slow flusher, since it follows the checkpoint's steps more closely.

The horizon is a trade-off that we only reasoned about. A page store normally has 100 to 200 MiB of buffer free, so 0.25 s allows
400 to 800 MB/s. With 1 s, bulk loads would have been held back.

It had a bug of its own, which the chaos suite found at full size. With the flushers stalled, a page store's limit did not stand
still but crept on. Each movement reset the patience, so no error came. And every few bytes of new room cost whoever took them a
whole horizon, so hundreds of clients were given turns ever further ahead, and still trickled after the flushers had resumed. Now
each request has its own patience, and no turn is given further ahead than that.

Without a majority, the writer stops granting space as soon as its lease lapses. A commit that is refused has certainly not
happened, which is kinder than one whose fate is unknown.
