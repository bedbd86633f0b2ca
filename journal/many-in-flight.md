# Where the main job stands, and what a million a second would take

**In short.** The fall of pgbench from 335,000 to 239,000 a second was nearly all the disk's slow state after a load. Taking turns on one machine, the two programs differ by about 5%.
pgbench is now bound by its own nine threads. A client that pipelines is bound by the disk, and then by its waits for pages. One change was kept, which saves the memory nodes 7 to 10%.
**A million a second was not reached, and no undisturbed series shows pgbench at 1.15 times 0.4.0.**

## Method

Unless a line says otherwise, these are from 32-core EPYC virtual machines, at scale 512, with b7c2f171 and temporary switches. pgbench had 1,280 clients and nine threads. "Pipelined" is 256 connections with 16 in flight.
The switches were flipped in one running cluster, four to eight times each in random order, for about half a second. Rates are the primary's own count of commits. A range is one standard error.

## The regression that was mostly none

377ccbc2 and b7c2f171 were loaded one after the other on one disk, and then took turns of 4 s.

| Turn | b7c2f171, thousands a second | Its batch of the log, ms | 377ccbc2 | Its batch |
|---|---|---|---|---|
| First | 226 | 2.2 | 206 | 3.4 |
| Second | 222 | 2.4 | 313 | 1.2 |
| Third | 316 | 0.9 | 334 | 1.1 |
| Fourth | 317 | 1.0 | 331 | 1.2 |

Both lose a third while [the disk is slow](catching-up-beside-commits.md), which it is for some 25 s after 22 GB. [The last series](figures-of-0.5.0.md#last-the-standard-rig-with-the-new-profile) ran pgbench in just those seconds.
The primary's 56 us were no cost of the code: its workers spin, so that figure is 14 cores divided by the rate. `bench/main_job/figures` now rests after loading, lets the programs take turns, and prints the batch time.
`tpcb-like` waits for commits on a few rows, so the disk may explain it too. That was not measured.

The last 5% come with workers that wait for their cores, 0.6 s in each second against 0.2. The memory nodes now use the clients' cores, and we take it that they push pgbench onto the workers'.
On their own four cores that wait was 0.1 s, but the rate was no higher, and the pipelined rate fell from 445 ± 51 to 359 ± 43. So the plan stays.

The memory nodes did get dearer, 7.8 us against 6.7. No single cause stood out: leaving out early splits, the notes of each use, or the separate walks through the page tables each saved 0.2 to 0.5 us of 7.5 in one series.
Private memory in place of the memfd gave 6.5 us against 7.0 to 8.3, but in different clusters on an uneven host.

With `--tls`, at scale 2048, pgbench did 254,000 a second once its clients had logged in. That is 80% of the 317,000 above. The yardstick's clock also runs during the logins, which probably explains most of the 63% of runs of 6 s.
pgbench itself then takes 34 us instead of 26, and fills its nine threads. OpenSSL has 6.5% of the primary's time.

## Where each microsecond goes

| For one transaction, us | pgbench, 317,000 a second, on the disk | Pipelined, 580,000, files in RAM | Largest parts |
|---|---|---|---|
| The primary, with its spinning | 44.4 | 24.9 | With pgbench: our code 49%, the kernel 42%, and no function over 5% |
| Memory nodes, before the change below | 7.8 | 7.5 | Pipelined: checksums with their cache misses 22%, walks through the page tables 8%, the index 8% |
| Storage nodes | 4.9 | 4.8 | |
| The client | 25.8 | 2.9 | pgbench fills 8.2 of its nine threads |
| Idle cores, of 32 | 4.0 | 8.3 | |
| A wait for pages; for the log, ms | 1.8; 1.5 | 3.2; 1.2 | |

On 12 cores of a Xeon (family 6, model 207), at scale 1024 in RAM, five workers did 332,000 pipelined transactions a second for 2 s. The primary took 15.4 us, the memory nodes 5.8, the storage nodes 3.9 and the client 1.4.
Later, while the machine's other cores were full, the same load did 235,000.

## Kept: preloads just ahead of their use

A memory node asked for the cache lines of 32 operations in three bursts of hundreds. On the EPYC, the checks of blocks then had eight times the share of their updates. So we take it that this processor drops the preloads for which it has no room, where the Xeon waits.
Now headers and slots are asked for four operations ahead, and entries two ahead of the operation that is running.

| The memory nodes' us for a transaction | Before | After |
|---|---|---|
| Pipelined, on a host that took 0.2 to 1 core away | 8.4 | 7.6 |
| pgbench | 7.6 | 7.1 |
| Pipelined on the Xeon | 8.4 | 8.5 |

Other leads gave 7.1 to 8.0 us. The rate did not change measurably: pgbench did 370 ± 7 and 378 ± 13, with files in RAM. The 5 us that we wanted are still far off.

## Tried, and not kept

| Each by itself | Found |
|---|---|
| A fixed beat of 700 us for the links | Pipelined 621 ± 7 against 580 ± 10, but no gain in a second series. pgbench 355 ± 11 against 370 ± 7 |
| A link's extra wait only fills its beat up to 700 us | pgbench 375 ± 9 against 370 ± 7, and 0.6 us more for the memory nodes |
| A third of that extra wait, on 12 cores | pgbench lost a tenth |
| 11 or 13 threads of pgbench | 311 and 290 against 360, since they run on the workers' cores |
| pgbench kept to the clients' cores | 355 ± 6 against 326 ± 14. Only the operator can do that, with `taskset` |
| Storage nodes on eight cores, or all other nodes on all that the workers leave | Commits take 0.9 ms instead of 1.2, at 557 ± 16 and 572 ± 20 against 580 ± 10 |
| Short slices or `SCHED_BATCH` for the memory nodes; turns of 150 us; longer spinning | Within the noise |
| Huge pages for the memory nodes, by collapsing them later | The preloads' share fell from 25% to 17%. Compression began meanwhile, so the total says nothing |
| Reno for BBR; 12 workers | Not decided: the host took up to 3.6 cores away from one side |

A last series on the standard rig was spoilt by a host that took 2 to 4.6 cores away, and was cut off before its audits. pgbench did 162,000 and 165,000 there, against 168,000, 132,000 and 170,000 with 0.4.0.

## The machine for a million a second

This is arithmetic, and was not run.

- **Disks.** At 1,050 bytes for a transaction it needs over 1 GB a second, or a disk for each of the three storage nodes. [The rig's](time-on-one-machine.md#what-stands-in-the-way) allows about 480,000.
- **Cores.** A pipelined transaction takes 40 us in all processes on the EPYC, and a quarter of the cores are idle. So it needs about 55 such cores. At the Xeon's best, 27 us with the same share idle, 36 would do.
- **With the other nodes and the clients elsewhere,** the primary alone needs 25 cores of the EPYC, or 16 of the Xeon. That assumes that more workers are each as fast, and on one machine [20 did less than 17](time-on-one-machine.md#what-stands-in-the-way-now).
- **With stock pgbench** the client alone needs 26 cores, and the primary about 40.
