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

## After the fixes to locks, the feed, the archive and failover

8d432400 ran in turn with f4e54188 in the same way, without TLS. The books balanced in all six runs. Each then ran pgbench's own script for 6 s, with `--foreign-keys`, at scale 20, with 64 clients.

| | Build | First run | Second run | Third run |
|---|---|---|---|---|
| The main job, transactions a second | f4e54188 | 227,802 | 346,261 | 333,527 |
| | 8d432400 | 235,007 | 288,332 | 301,938 |
| Its p99, ms | f4e54188 | 21.6 | 11.9 | 12.2 |
| | 8d432400 | 20.6 | 16.8 | 18.8 |
| pgbench with foreign keys, transactions a second | f4e54188 | 34,351 | 45,875 | 40,473 |
| | 8d432400 | 38,076 | 42,061 | 44,896 |

**In the two quiet rounds the main job was 9% and 17% slower.** In the first, both builds waited over 25 s for the host's cores. The cause was not traced.
Every written row is now noted for the feed, and the profile that guides the compiler is still that of 0.3.0, so it fits fewer functions.

## After the fixes to lock modes, listeners, the first slot and elections

6daac9f2 ran in turn with f4e54188 in the same way, without TLS. The books balanced in all six runs. Without a slot, each commit now takes its worker's latch of the feed twice.

| | Build | First run | Second run | Third run |
|---|---|---|---|---|
| The main job, transactions a second | f4e54188 | 290,001 | 356,104 | 306,887 |
| | 6daac9f2 | 319,010 | 205,127 | 298,651 |
| Its p99, ms | f4e54188 | 14.9 | 11.7 | 14.1 |
| | 6daac9f2 | 12.8 | 65.0 | 14.7 |
| Waiting for the host's cores, s | f4e54188 | 7 | 1 | 6 |
| | 6daac9f2 | 1 | 20 | 7 |

The median is 3% lower, and the quietest run 10% lower than the old build's quietest. The rate follows the wait for the host's cores more than the build.
