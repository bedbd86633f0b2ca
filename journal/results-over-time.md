# The main job's results, run by run

**In short.** The [README](../README.md#speed) shows one run of the final code. These are the others since
[the stall](where-the-time-goes.md#the-stall-that-held-the-peak-down) was found, the worse ones included. Rates are in
thousands of transactions a second.

## On one Xeon with 32 cores

The changes between these commits mend bugs, and hardly touch the path of a payment. We take the differences for the
host's, but did not run the versions alternately. The peak moves in steps of a tenth of the flat-out rate.

| Code | Command | `uniform`: peak; flat out | `regulars` | All data local, `uniform` | Fee row | Statement by statement |
|---|---|---|---|---|---|---|
| `c97620c` | `test/chaos/run limits` | 249; 314 | | | | |
| `252e582` | `make bench` | 241; 269 | 261; 291 | 266; 334 | 130 | 160 |
| `00f4f3a` | `test/chaos/run limits` | 188; 270 | | | | |
| `00f4f3a` | `make bench`, stopped for a bug fix | 223; 249 | 208; 298 | | 110 | 148 |
| `8e3026a` | `make bench` | 227; 284 | 239; 267 | 200; 251 | 140 | 180 |

`uniform` at a steady rate, with 32 GiB of remote memory:

| Code | Rate | Seconds | p99, ms | p99.9, ms | Worst second | |
|---|---|---|---|---|---|---|
| `d26fe4c` | 193 | 600 | 14 | 87 | 95% | A build may have overlapped its end |
| `d26fe4c` | 193 | 270 | 6.5 | 30 | | |
| `8e3026a` | 193 | 600 | 10 | 123 | 82% | 85% of its own peak |
| `8e3026a` | 181 | 600 | 6.2 | 13 | 99% | 80% of its own peak |

## Against the first version

It is the commit in `bench/BASELINE`. The two ran alternately on a slower 32-core AMD EPYC at `290935f`: the standard rig, and
`bench/yardstick/payments peak --mix uniform --seconds 20 --warmup 5`. Every run is shown.

| | Peak | Flat out | Loading, s |
|---|---|---|---|
| **Spillway** | **156, 171, 130** | 197, 215, 219 | 29, 48, 44 |
| The first version | 58, 69, 54 | 83, 87, 67 | 42, 39, 38 |

The first version's slow logins cost its figures about 12% in runs this short, and its runs had the busier host.
