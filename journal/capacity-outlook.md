# Seeing the end of the room

With remote memory at half the data, the main job ran at a quarter of its load, and `status` said Healthy. Nothing told how large the hot set was,
or when a disk would be full.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How large is the hot set? | Reuse distances of one page in 256 or fewer, at most 1,024 of them. Other misses pay one multiplication | Counting pages by their heat. That fades with the number of all pages, so it tells which are above the average, and not what a larger cache would serve. What the memory nodes hold only shows that they are full |
| When is storage saturated? | In five seconds of eight, 16 transactions wait for misses on average, 8 reads are under way, and there are 6 ms of waiting for each read | The queue before the 192 readers. With fewer clients than that, it stays empty however slow storage is. A rate of reads, since we do not know what the disks can do |
| Over what time is growth measured? | Up to a day, from end to end | The last hour. A ledger that drops a partition each night would seem to grow all day |

The estimate takes remote memory for an LRU cache, and ignores what the local cache holds. Below a gigabyte it is coarse, since it moves in steps of 4 MiB.
