# What the fixes of 0.4.0 cost the main job

d24e655b has the fixes to confirmations, table locks, serializable reads, domains and the feed's order. It ran in turn with f4e54188 on the standard rig, on 32 cores of an
AMD EPYC that did nothing else. Each run loaded fresh data at scale 256, and `bench/yardstick/payments run --threads 9 --seconds 10 --warmup 5` then ran flat out. The books
balanced in all twelve runs. Both builds used the profile of 0.3.0.

| | Build | First run | Second run | Third run |
|---|---|---|---|---|
| Plain, 2,560 clients, transactions a second | f4e54188 | 294,521 | 302,884 | 341,682 |
| | d24e655b | 319,565 | 271,388 | 352,103 |
| With `--tls`, 1,280 clients | f4e54188 | 177,144 | 198,119 | 199,506 |
| | d24e655b | 213,094 | 152,472 | 195,272 |
| Loading without TLS, s | f4e54188 | 30.5 | 42.1 | 41.0 |
| | d24e655b | 39.6 | 41.3 | 40.7 |

Each median of the new build lies within the range of the old, so these runs show neither a cost nor a gain. They could hide a cost of about a tenth.
The new build also had the worst runs. In that second round its cores waited 78 s for the host's, against 4 to 25 s in the others.

Payments into published tables were not timed. They now take a latch that orders the feed.
