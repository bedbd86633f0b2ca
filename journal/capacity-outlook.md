# Seeing the end of the room

With remote memory at half the data, the main job ran at a quarter of its load, and `status` said Healthy. Nothing told how large the hot set was,
or when a disk would be full.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How large is the hot set? | Reuse distances of one page in 256 or fewer, at most 1,024 of them. Other misses pay one multiplication | Counting pages by their heat. That fades with the number of all pages, so it tells which are above the average, and not what a larger cache would serve. What the memory nodes hold only shows that they are full |
| When is storage saturated? | In five seconds of eight, 16 transactions wait for misses on average, 8 reads are under way, and there are 6 ms of waiting for each read | The queue before the 192 readers. With fewer clients than that, it stays empty however slow storage is. A rate of reads, since we do not know what the disks can do |
| Over what time is growth measured? | Up to a day, from end to end | The last hour. A ledger that drops a partition each night would seem to grow all day |

The estimate takes remote memory for an LRU cache, and ignores what the local cache holds. Below a gigabyte it is coarse, since it moves in steps of 4 MiB.

## A queue that the primary cannot see

[The ageing ledger](partitions.md#the-ageing-ledger-at-full-rate) fell 12 s behind while no transaction took more than 108 ms. The queue was in the client.
The host was withholding cores then. [On a quiet host](partitions.md#on-a-quiet-host), the worst of 85 days kept 118,434 of 120,000 a second, and the longest payment took 114 ms.

| Say Degraded when | Judgement |
|---|---|
| Nearly all connections are busy | Every load that runs flat out would be Degraded, and an upgrade waits for Healthy. Not built |
| Commits take more than some milliseconds | Here they took under 4 ms, which is normal between zones. Not built |
| Twice as many transactions wait as usual, and the commits that are missing from the usual rate add up to a second | Built. It is an estimate of the clients' queue, and shrinks as they catch up |
| Many transactions wait, and the host withholds an eighth of the processor time | Built too. The third rule alone stayed silent in a full run, whose load began on a starved machine and so had no usual rate |

The last rule was tried on the figures of that run, and on a cluster with a made-up `/proc/stat`, but not on a starved host. Neither notices a load that has been too much from its start on a machine that is in order.
