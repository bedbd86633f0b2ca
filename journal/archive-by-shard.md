# The archive, compressed and by shard

## The problem

Up to 0.4.0 each keeper archived the log as it is: 2.9 bytes for each byte of log, or 55 TB a day at the target. A store that was restored parsed all of that, or had a backup server do it, to keep its
own share. So replay ran at 100 to 290 MB/s however many stores there were, and a day's archive took up to two days. A bucket has no server that could sort, and encryption also had to come, so the format changed once for all three.

## The design

A chunk holds records and not groups. A restore never needed groups: it needs each record with its position, the ticks, and where the last change ends. So the index lists only the groups that change no page,
and 8 bytes of header for each commit, half of them a checksum that does not compress, are dropped. The records are sorted into sections of shards. Their headers become varints, relative to the record before, and are compressed apart from the payloads.

| Option | Why it was or was not taken |
|---|---|
| Compress whole groups, and let servers sort | No server stands before a bucket, and each of 32 stores would fetch and unpack everything |
| A section for each of the 256 shards | A chunk of 512 KiB would have sections of 2 KiB, which hardly compress. Neighbours now share one until it has 32 KiB, and a busy shard has its own |
| Encrypt the index too | Repair, expiry and a restarted keeper would need the key of each file's time. The index has only times and sizes, and the sections' tags cover it |
| A new frame for chunks | The old one stayed. Packed log begins with a zero where a group has its size, so one reader serves both, and the search for the next chunk after damage is unchanged |
| Keep the servers' cache of sorted files | Only for old files. It counts bytes of file, which would now be a third of what it holds |

A reader that fetches only some sections sees only their damage. Two stores could then disagree about a torn last append, and end at different positions. So the last chunk of a file that may grow is always checked whole.

A generated test asks the same 400 queries of both formats, and compares every field of the answers.

## Measured

With `bench/buckets archive`, on the yardstick's payments, whose text is random. The machine was busy with other work throughout, so the times are rough.

| | Before | Now | Aim |
|---|---|---|---|
| Bytes for each byte of log, in a directory | 2.9 | 1.37 | 1.45 |
| The same in a bucket | | 0.47 and 0.49 | |
| Replay on the median store of 32 | | 510 and 826 MB/s, in two runs | 1,055 |
| Replay on the slowest | 100 to 290 MB/s, for any number | 225 and 252 MB/s | 1,055 |

**The aim for replay is missed.** The archive is no longer what a store waits for, since it fetches only its own sections. The likely limit, which has not been profiled, is that one task applies all the redo of an extent.
At that scale all merchants lie in one extent, which gets a record from every payment. The next step is to split a busy extent's pages among tasks in `ExtentBuilder`, and to measure at a larger scale.

**Packing costs the keepers CPU time.** In a profile of a keeper at 17 MB/s of log, Zstandard had 17% of the samples and sorting 3%. That is about 5 and 1 CPU seconds for each GB, on cores that were shared.
So one worker would not have kept up with 211 MB/s, and a stretch of 4 MiB or more is now compressed on three. That has not been measured at such a rate.
