# On separate machines

This page has four sets of runs. The newest has [gateways, and the loss of a zone](#through-the-loss-of-a-zone). [The first](#the-first-runs) compares rates and latencies on a ledger of 3 GiB. The second,
[with 102 GiB](#102-gib-on-61-machines), times refills, repairs, backups and a restore. The third shows [how those grow with the number of stores](#6-12-and-24-stores).

## Through the loss of a zone

**The question.** Do 120,000 transactions a second go on through the loss of the primary's zone, with no error at stock pgbench and nobody 5 s late?
And do gateways give 2.5 times the rate of direct clients of 0.4.0? One machine cannot say. There a packet costs little, a gateway takes its cores from the database,
and the kernel of a frozen process still acknowledges what is sent to it.

**The answer.** No client saw an error in any of five losses, and exactly the acknowledged payments were posted. A loss itself made clients 1.2 to 1.9 s later.
But **at 120,000 a second they were up to 7 s late, so that aim is missed.** The machines could not keep that rate even before the fault. The highest rate that went through with nobody 5 s late was 72,000.
Gateways did 2.5, 2.7 and 1.7 times the rate of 0.4.0 on three sets of machines, taking the best run of each, and far less in their worst runs.

### Method

The scripts and the layout are in [`bench/separate_machines`](../bench/separate_machines). They follow [operating.md](../docs/guide/operating.md): each machine has the key of its role and one file of settings, and traffic between nodes is encrypted.

| Role | First zone | Second zone | Third zone | In none | Cores each |
|---|---|---|---|---|---|
| Database node, with 6 workers and 128 MiB of cache | 1 | 1 | | | 8 |
| Memory node | 4 | 4 | | | 2 |
| Keeper | 1 | 1 | 1 | | 4 |
| Further store, and etcd | 1 | 1 | 1 | | 2 |
| pgbench, and a gateway with 2 workers | | | | 3 | 8 |

The scale is 512, which is 3.2 GiB after the load and grows from there. Storage was slowed to 30,000 pages a second. Stock pgbench ran the yardstick's scripts with the `uniform` mix, and logged every transaction.
It had 4,098 connections unless a row says otherwise, and reached its gateway by a Unix socket, or by TCP without TLS. Direct clients had TLS. A rate leaves out the 5 s after the last machine's logins, and covers the next 9 to 15 s, or longer in the turns below.
After the runs the books were audited, and the growth of `payment` was compared with the payments that pgbench had logged as done. They were equal every time. Only the runs of 0.4.0 on the second and third sets had no audit afterwards.

The machines were AMD EPYC guests, with an idle round trip of 2 to 3 ms. **Their traffic went through tunnels that use the machines' own cores, and their processors vary**: the first set was of family 26, and the others of family 25, the third without AVX-512.
Their hosts were crowded, and withheld up to 4.3 of the primary's 8 cores for seconds on end. That decided most of the figures. We took a second and a third set in the hope of quieter hosts, and did not get them.
The first set ran `b7c2f171`. Later runs have [the two changes below](#what-was-changed), and the other work of that day.

### Through the loss

The fault came 23 to 27 s into a run of 48 to 60 s. A cut drops all packets between the zone and the rest. A loss of power kills the zone's programs and drops their unsynced writes, and its machines then answer with resets.
Lateness counts from when a transaction was due. These are all the runs that we made.

| Set | The primary's zone | Offered | Done | Latest just before, s | Latest just after, s | Latest of all, s | Errors | Payments acknowledged, and posted |
|---|---|---|---|---|---|---|---|---|
| 1 | Is cut off | 120,000 | 118,300 | 3.9 | 5.7 | **6.8** | 0 | 5,331,098 |
| 1 | Loses its power | 120,000 | 112,600 | 2.6 | 3.8 | **7.1** | 0 | 5,200,785 |
| 2 | Is cut off | 96,000 | 69,900 | 9.8 | 11.7 | **13.9** | 0 | 2,478,050 |
| 3 | Is cut off | 60,000 | 60,000 | Under 0.3 | 1.9 | 1.9 | 0 | 2,200,905 |
| 3 | Loses its power | 72,000 | 71,300 | Under 0.3 | 1.7 | 2.0 | 0 | 2,580,740 |

The successor was warm each time. In the first run it did 102,000 in its first whole second, and 130,000 in its third. The lead never moved unless we caused that.
Once the zone was back, the cluster became healthy again without help. After the last fault it was still refilling that pool when we stopped.

The lateness of the first three rows was made outside the takeover. In the first run the primary did 142,000 in a second in which its host withheld 0.7 cores, and 61,000 in one in which it withheld 3.0. In the third it withheld 2.1 to 4.3 throughout.
In the second run a memory node was late before the fault. After it, the host of one of the two remaining keepers withheld 1.1 to 1.9 of its 4 cores, and a commit took up to 22 ms instead of 5.
**With a zone gone, the slower of two keepers sets the pace**, and there is no other pool.

### Flat out

| Set | Direct, 0.4.0: 1,026 clients | 2,049 clients | Gateways: 4,098 clients | 6,144 clients | 8,190 clients |
|---|---|---|---|---|---|
| 1 | 40,800; 31,800 | 57,900; 59,700 | **149,100**; 88,100; 55,500\* | | 71,100; 74,800 |
| 2 | 42,200 | 47,600 | 101,400\*; 95,700\*; 102,000\*; 86,000\*; 114,300\*; **128,200**\*; 66,300; 95,400 | 100,000\* | |
| 3 | | 48,700 | **84,500** | | |

A star marks the mean of 49 to 94 s in which variants took turns. The runs of the two releases were minutes apart, and the hosts' load changed meanwhile, so the ratios are rough. The aim of 300,000 is far off.

### What bounds it

| On the primary's machine, first set | Direct, at 59,700 | Gateways, at 149,100 |
|---|---|---|
| The primary's CPU time for a transaction | 48 us | 26 us |
| The tunnel, in cores | **0.86** | 0.57 |
| Packets a second, in and out | 67,000; 78,000 | 21,000; 21,000 |
| Bytes for a transaction, in and out | 2,100; 1,200 | 1,150; 950 |

Direct clients are bound by packets, as before. We had guessed that bytes would bound gateways, and on a sound pool they do not: 171 MB a second came in, where the tunnel carries about 480.
**The bound is the number of clients divided by the latency, and more clients do not help.** Of the 27 ms of a transaction, 14 were its miss and 5 its commit. The workers were two thirds busy.
On the other sets a transaction took 37 to 58 us of CPU time, with a flat profile, and the workers were up to 80% busy.

- **Half of a miss was the wait for its batch.** A link waited for as long as a round trip, which was 7 ms. So four links sent some 500 messages a second, beside 20,000 other packets.
- **A slow memory node filled the link.** When its host paused one of the four, its fetches were raced. The primary then received 470 MB a second, of which 90 were slices, 75 pages from storage, and 15 pages from the other pool that it used.
  The rest must have been pages from the other pool that had lost the race. Every round trip grew, and the rate fell by a third.
- **With 8,190 clients the primary ran out of stacks to lend**, 40,000 times a second. Each such request gives its own stack back to the kernel, and `madvise` took 19% of the machine's time, mostly to flush other cores' TLBs.
  The memory budget was nearly full too, and the longest waits were 7.6 and 9.0 s. We did not find which queue they were in. This is not mended.
- **With 6,144 clients the busiest merchant's lock had up to 1,800 waiters**, who waited for up to 3.5 s.

### What was changed

A working copy changed variants every 2 s under one running load, so that the hosts' drift hit all alike. These are from the second set, in thousands a second. Compare only the rows of one series.

| Series | Variant | Median | Mean | A miss, ms |
|---|---|---|---|---|
| 15 turns each | As before | 122 | 123 | 15.7 |
| | **Four links wait 2 ms at most** | 126 | 128 | 12.1 |
| | **The same, and more patience on a busy link** | 136 | 134 | 11.9 |
| 14 turns each | As before | 100 | 100 | 17.4 |
| | Links wait 2 ms | 104 | 106 | 14.3 |
| 12 turns each, with 2 ms | Races as before | 108 | 109 | 13.2 |
| | Few races to the other pool while most are lost | 116 | 111 | 12.9 |
| | No race until a fetch has taken 100 ms | 118 | 121 | 12.5 |

The two rows in bold were kept. Each gains about 5%, while single turns scatter by 10%.

- A link now waits at most 0.5 ms times the number of links, but that cap is between 2 and 8 ms (`src/memory/pace.h`). Sixteen links or more wait as they did.
- Once the typical round trip passes 3 ms, the patience with a node grows steeply (`src/memory/health_monitor.cc`). At 6 ms a node is slow from 72 ms on, instead of 24. A frozen one is still raced after 100 ms at most, and nothing changes below 3 ms.
  The shorter wait needs this: alone it lowered the typical round trip, and with it the bar, so that four times as many fetches were raced.

| Not kept | Found |
|---|---|
| Few races to the other pool while most are lost | It gained nothing in the turns with a slow node, since the other fetches went to storage for whole pages instead. The commit "Race the other pool only while that wins" has it |
| Each worker's links on a beat of their own | 106 against 99, in six turns of which two were no better |
| Links wait 1 ms | 92 against 98 with 2 ms, in six turns |
| More stacks while memory has room | With 6,144 clients it ended the shortages, and gave 97 against 89 in six turns with different numbers of races. With 8,190 there is no such room |
| A record waits 100 ms for its pages, and not 20 | 103 against 99 with 4,098 clients, and 108 against 89 with 6,144, where its turns had fewer races. A statement's timeout would be that much later |

What should help more is to race with slices from the other pool, and to let a commit wait for the log without a stack. Neither was built.

## The first runs

A primary, a standby, a client, 16 memory nodes and 6 storage nodes, each on a virtual machine of its own, started from the
release archive and a TOML file as in [operating.md](../docs/guide/operating.md).

| `uniform`, three runs in turn on the same machines | Flat out, a second | p99 then, ms | Highest rate tried with p99 <= 10 ms |
|---|---|---|---|
| **Spillway** (`f4fc37d`), 1/24 of the data cached | **70,300; 64,200; 69,900** | 24; 26; 23 | 10,000; 10,000; none |
| The baseline (`20ba74f`), which moves whole pages | 10,000; 10,200; 9,700 | 94; 92; 96 | none |
| PostgreSQL 15, all in RAM, with a quorum of two standbys | 9,700; 9,800; 7,900 | 298; 282; 383 | 5,000; none; none |

Whole pages on a link of 490 MB/s would allow some 15,000 a second, and the aim was three times that. It is met: 45,000 a second has
a p99 of 15 to 18 ms. It is **not met within the yardstick's 10 ms**, [for want of a faster network](#why-not-within-10-ms).

## Machines and method

AMD EPYC guests with 4 GiB for each core: 8 cores for each database node and for the client, which also ran etcd; 4 for a storage
node; 1 for a memory node. Their network is a tunnel that uses their own cores, with packets of up to 60,000 bytes and no encryption, which these commits
did not have by default. It is now always on between machines, at [a cost](roles-and-encryption.md#what-it-costs) that these figures leave out. An idle round trip took
1.5 ms. Their virtual disks sync in under a millisecond. One database machine lost a fifth of its time to other guests, so the other one led.

**Speeds drift.** The same binary gave 70,000 and, 20 minutes later, 56,000; `c5ae17a` gave 55,000 right after that. On another set of such machines, with a round trip of 1.0 ms, the older
`62aca50` gave 88,500 flat out, and 20,000 within 10 ms. Compare only figures of one table.

The scale is 512 (3 GiB at the start), with 128 MiB of local cache, 8 GiB of remote memory, and storage slowed as by `--slow-storage`. Three storage nodes keep the
log, and there are three zones. Each run began with a fresh load. The traffic is the yardstick's pgbench command, but a figure leaves out the first 2 to 25 s, in which clients log in
and work off their backlog, and covers the next 7 to 11 s (3 s with one client). Latencies are of payments, in ms, and at an offered rate they count from when each was due.
No client gave up. Spillway's books were audited after each of its three runs, and balanced.

## The latency curves

| | Clients | Offered | Done | p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|
| Spillway | 1 | flat out | 224; 229; 204 | 4.9; 4.7; 5.3 | 8.0; 7.0; 7.4 | 11; 8; 8 |
| | 512 | 10,000 | all | 6.2; 6.3; 6.9 | 9.2; 9.9; 11.2 | 12; 13; 38 |
| | 512 | 20,000 | all | 7.3; 6.9; 6.9 | 16.0; 10.7; 11.3 | 42; 14; 18 |
| | 512 | 30,000 | all | 9.1; 7.4; 8.5 | 15.0; 11.5; 12.9 | 19; 14; 17 |
| | 1,024 | 45,000 | all | 9.8; 9.3; 11.8 | 15.4; 15.0; 18.1 | 19; 19; 21 |
| | 1,024 | flat out | 70,300; 64,200; 69,900 | 16; 17; 16 | 24; 26; 23 | 33; 32; 28 |
| `regulars` | 1,024 | flat out | 85,800; 85,300; 93,500 | 12; 12; 11 | 25; 25; 23 | 30; 31; 28 |
| Baseline | 256 | 2,500 | all | 5.3; 5.4; 5.7 | 10.3; 16.5; 10.7 | 29; 42; 35 |
| | 256 | 5,000 | all | 7.1; 7.1; 7.8 | 14.2; 30.5; 13.2 | 28; 508; 21 |
| | 512 | flat out | 10,000; 10,200; 9,700 | 54; 53; 55 | 94; 92; 96 | 115; 108; 119 |
| `regulars` | 512 | flat out | 37,300; 39,400; 37,800 | 14; 13; 14 | 28; 27; 28 | 35; 40; 39 |
| PostgreSQL | 256 | 5,000 | all | 3.8; 3.8; 4.2 | 9.1; 47.9; 16.3 | 66; 92; 39 |
| | 256 | 10,000 | 6,400; 8,900; 7,700 | 1,828; 353; 1,569 | 4,034; 2,401; 3,625 | 5,861; 3,330; 4,849 |
| | 128 | flat out | 9,700; 9,800; 7,900 | 6.8; 6.9; 8.1 | 298; 282; 383 | 1,144; 1,089; 1,408 |
| `regulars` | 128 | flat out | 10,100; 11,400; 9,800 | 7.3; 6.4; 7.2 | 240; 229; 296 | 1,014; 872; 1,067 |

The baseline cannot spread pages, so it had three storage nodes. It fetches 31 KB for each transaction, against 1.2 to 1.5 KB now.

PostgreSQL 15.18 had the primary's machine, and its standbys two of the storage machines, with `ANY 1` of the two: a commit is on two disks
of three, as ours is. It had `shared_buffers = 10GB` and `full_page_writes = off`. It needs two round trips for a payment where we need three, and has the better median
at a rate that it can keep. Its tail is probably the busiest merchant's lock, which it holds until a standby has answered; we did not look. On an earlier set it reached 14,500.

A load took 23 to 26 s, the baseline's 21 to 26, and PostgreSQL's 43 to 46.

## Why not within 10 ms

A payment takes three round trips in a row: from the client, to memory nodes, and to the log. This is what the first alone costs, with `SELECT 1`, which touches neither page nor log:

| Offered | p50 | p99 |
|---|---|---|
| 1,000 | 1.6 | 2.5 |
| 20,000 | 1.5 | 3.0 |
| 45,000 | 1.9 | 4.1 |
| flat out: 92,300 | 4.5 | 14.6 |

At 45,000 payments a second, a round trip to a memory node took 2.4 ms on average, and so did one to the log. Three of those and the wait for a link's next batch make the median of 9 to 10 ms. Every packet of the primary
passes through one thread of its tunnel, which was 92% busy flat out, while the database used 3.7 of the 8 cores. Payments flat out are 70% of what `SELECT 1` gets.
Sending sooner makes it worse ([journal](links-and-batching.md)).

## Machines destroyed at peak

`c5ae17a`, by the yardstick's own `run` for 40 s, flat out with 1,024 clients. A memory machine was destroyed, and 10 s later a storage machine that kept the log.

| | Done | Worst second | p99 | Longest wait | Errors |
|---|---|---|---|---|---|
| Just before, 8 s | 54,900 | 50,100 | 32 | 89 ms | 0 |
| With both losses | 53,700 | 44,100 | 32 | 86 ms | 0 |

The books balanced, and the payments posted were exactly those acknowledged. [The journal](placement.md) has earlier losses on smaller machines, with waits of up to 3 s.

## 64 memory nodes

`efc3cc4`, the same total capacity on 64 machines, one run, five minutes after the same with 16.

| Clients | Offered | Done | p50 | p99 | 16 nodes did | Share |
|---|---|---|---|---|---|---|
| 512 | 20,000 | all | 16 | 24 | | |
| 512 | flat out | 29,100 | 19 | 29 | 45,700 | 64% |
| 1,024 | flat out | 44,900 | 25 | 36 | 64,900 | 69% |
| 1,024, `regulars` | flat out | 60,500 | 17 | 37 | | |

Just afterwards 16 nodes did 43,500 and 58,600, which would make it 67% and 77%. More nodes mean more messages through that one thread, or longer waits for each batch.

## Adding and draining under load

`c5ae17a`, at 20,000 a second, one run. The figures are of the p99 of each second.

| While | For | Median | Worst |
|---|---|---|---|
| Nothing changes | 13 s | 15 | 29 |
| A seventh storage node joins | 17 s | 15 | 21 |
| A storage node is drained | 13 s | 15 | 26 |
| A memory node joins | some 10 s | 20 | 35 |
| A memory node is drained | 7 s | 17 | 22 |

Stores copy from each other, and payments do not notice. A memory node's pages then still passed through the primary ([they no longer do](../docs/internals/refill.md)), and on this network that showed; at the former pace of 8,000 pages a second
the medians were 23 and 19 against 14. In a noisier run at 30,000 a second, with stores of one core, the second in which a join began to copy had a p99 of 167 ms, and two
seconds in which nothing moved had 134 and 145.

## More storage nodes

Three keepers were drained of their pages, which lay on so many machines of one core, in three zones, **with disks held to 20 MiB/s** so that those would be the limit.
The ledger grew with their number. After the load one store was killed, with no traffic. One run each, at about `7b2129a`.

| Stores | Scale | Pages held, all copies | On the fullest | Flushed, together | Lost | Three copies again, after the minute of grace |
|---|---|---|---|---|---|---|
| 3 | 1024 | 3.9 GiB | 1.3 GiB | 63 MiB/s | | |
| 6 | 512 | 7.9 GiB | 1.4 GiB | 120 MiB/s | 1.4 GiB | about 45 s: 33 MiB/s |
| 12 | 256 | 15.8 GiB | 1.5 GiB | 250 MiB/s | 1.3 GiB | 30 s: 43 MiB/s |
| 24 | 128 | 31.6 GiB | 1.5 GiB | 395 MiB/s, all that the load gave | 1.3 GiB | 20 s: 67 MiB/s |

Capacity and flushing grow in proportion. Rebuilding grows more slowly: with three zones, only the other stores of the lost one's zone may take its copies (7 of the 23), and each
then took one extent at a time ([it is six now](../docs/internals/repair.md)). With 6 stores the shards went on moving for another 45 s, to be in different zones again. The books balanced with 3, 6 and 12; the audit with 24 was cut short after 80 s.

## Trade-offs

All five were run on both mixes on such machines, though not all on the same set:
[what crosses the wire](what-crosses-the-wire.md) (1 and 2), [prefetching](pipeline-prefetch.md) (3),
[the flusher's images](flusher-on-storage-nodes.md) (4) and [links](links-and-batching.md) (5). Those of 1, 2 and 5 are runs of 6 s, not repeated for the losers.

## 102 GiB on 61 machines

Scale 16, which is 6.7 million pages, on guests like those above, with an idle round trip of about 2 ms. Each step was run once.
[The journal](a-sixteenth-of-full-size.md) has the rehearsal and what went wrong, and [sizing-measurements.md](sizing-measurements.md) the reasoning
behind the projections.

| Role | Machines | Cores each | Settings |
|---|---|---|---|
| Client | 3 | 8 | All three loaded. One then made the payments, and ran etcd |
| Database | 3 | 8 | 5 workers, and 4 GiB of local cache |
| Memory | 16 | 3 | 9 GiB of capacity, of which they used 6.5 |
| Storage, with the log | 3 | 4 | A log limit of 6 GiB, and an archive on the backup servers |
| Storage, without | 27 | 2 | Three zones in all. Each store held 9 GiB, and was not slowed |
| Backup server | 9 | 4 | |

Each node ran with only its role's credentials, and all traffic between nodes was encrypted. The load ran on `f1ce8e1`, and the nodes were then
upgraded to `4122d5d`. Before the store was destroyed, the storage nodes and backup servers were upgraded to `a0fe989`.
The primary's machine lost 5 to 7% of its time to other guests.

The load took 16 minutes. Flat out, 1,000 clients then did 43,500 a second with a p99 of 37 ms. All that follows ran at **22,000 a second**, half of
that, with the `uniform` mix. Latencies are of payments, and count from when each was due.

| Step | Until it was made good | p99, ms | Longest wait, ms | At 1.5 TB |
|---|---|---|---|---|
| Nothing, before and after | | 25; 22 | 56; 48 | |
| One memory node restarts empty: 418,000 pages | 28 s | 29 | 87 | 7.5 min |
| All 16 restart empty: 6.5 million pages | 74 s | **29,000** | **29,216** | 20 min |
| A store is off for 150 s, and its copies are made elsewhere | 10 s from its start. It wrote 90 MiB, 1% of what it holds, and copied nothing | 23 | 151 | 1 min |
| A keeper is off for 50 s | 5 s from its start. It copied no page | 21 | 47 | 30 s |
| All storage nodes and backup servers are upgraded, one after another | 19 s | 20 | 97 | |
| A store's machine is destroyed: 8.9 GiB | 60 s of grace, and 22 s | 19 | 49 | 7 min |
| Full backup, twice: 83 GiB | 38 s; 27 s | 22; 18 | 51; 49 | 10 min |
| Incremental backup right after each: 18 and 13 GiB | 10 s; 6 s | 23; 21 | 41; 49 | 10 min at most |
| `check-backup` of the first two and the archive | 23 s | 22 | 48 | 6 min |
| Every node is wiped, and 27 stores are restored to a chosen time | 117 s, and 3 s until the first answer | | | 31 min, and the archive |

No transaction failed, and no client was lost. **The aim of a p99 within 10 ms was missed throughout**, also with nothing going on:
the median was 10 to 13 ms, [for want of a faster network](#why-not-within-10-ms). The repairs and backups of this table did not raise it.
A node that was "off" was killed without closing its connections, and its machine's page cache was emptied.

**The loss of all memory nodes is the exception.** A miss then brings a whole page over the primary's link. The rate fell to 6,700 a second, and
passed 22,000 again after 62 s. No payment took more than 330 ms once it had been sent, but the clients fell 29 s behind their schedule, and had caught up after 100 s.

**The books.** After the first two backups they balanced, and the 15,825,876 payments that had been posted were exactly those acknowledged.
Eight further clients wrote down each of their payments with its time, and all 103,492 were found. The restored books balanced too, with 18,958,450 payments.
Of 126,459 noted payments that had been acknowledged by the chosen time, three from its last 18 ms were missing. None of the 840 that were sent later was there.
The count was 537 short of all that had been acknowledged by then, which is 30 ms of payments. The restore's own clock is the keepers', and we did not measure how far the client's differed. Each audit took five minutes.

**A failure that we had not planned.** During the first audit, two stores in different zones disappeared at the same moment, and a backup server was lost too.
The audit went on, and the copies of both stores had been made again 35 s after the minute of grace. But **both backups were lost with that one server**, since
[a backup then had only one copy](../docs/guide/backup.md#on-separate-machines). We replaced it and took the second pair, from which the restore was made. A memory machine disappeared during the second audit, which also went on.

**Afterwards**, the restored cluster's storage and database nodes were upgraded to `7e41666` for three short trials.

| Trial | Result | At 1.5 TB |
|---|---|---|
| A store restarts on an empty disk, under the same payments | It copied 77 MiB a second, and had done 86% after 96 s, when we stopped watching. The p99 of each 10 s was 20 to 42 ms, and the longest wait of the last 70 s was 93 ms | 30 min |
| `verify`, for 25 s | The walk of the trees ran at 128 MiB a second | 3.7 hours |
| The tables are dropped, and loaded anew for 105 s | No keeper lagged by more than 91 MiB, and each read the log 0.7 times for the stores. Two stores that we watched shrank from 10.9 and 9.4 GiB to 3.3 and 2.7 | |

## 6, 12 and 24 stores

Three clusters ran side by side on guests like those above, each with a ledger of 17 GiB (scale 96), which is 1.1 million pages. Each had a client
and a database machine of 8 cores, four memory nodes of 3, three keepers of 4, further stores of 2, and a backup server of 4 cores for every three stores.
Each store was in a zone of its own, and none was slowed. Each step was run once, and these machines differ in speed by up to a factor of two.
[The journal](repair-at-full-speed.md#on-6-12-and-24-stores) says what went wrong.

| Step | 6 stores | 12 stores | 24 stores |
|---|---|---|---|
| A lost store's copies are made again, MiB a second | 374 | 443 | 871 |
| The same in seconds, after the minute of grace | 19.5 | 8.3 | 2.0 |
| A store on an empty disk copies, MiB a second | 241 | 220 | Not run |
| A full backup of 13.7 GiB copies its pages, MiB a second | 575 | 1,350 | 2,580 |
| `verify`, seconds | 64 | 32 | 17 |
| Restore without the archive, seconds | 64 | 40 | 26 |
| The archive of payments, GiB | 2.8 | 1.1 | 2.4 |
| What its replay added, seconds | 28 | 4 | 9 |
| So it was replayed at about, MiB a second | 100 | 280 | 290 |
| A memory node is lost and stays away: pages a second to the other three | 39,900 | Did not end | 75,800; 49,000 |
| It restarts empty: pages a second to that one | 16,400 | Did not end | 18,600; 22,400 |
| It joins again: pages a second from the other three | 11,600 | Did not end | 13,800; 18,400 |

The second figure for 24 stores is with the present code, which has more batches under way and populates memory on three threads.
The replay is the difference of two restores, so its last two figures are good to a third at best: **it grew from 6 stores to 12, and no growth shows beyond that.** Reading and sorting
the archive alone ran at 160, 230 and 320 MiB a second on the median store. The copies of 24 stores took two to four extents each, so their start and end weigh heavily.

| Payments' p99, ms | Transactions a second | 6 stores | 12 stores | 24 stores |
|---|---|---|---|---|
| Before and during the backup | 20,000 | 19; 17 | 20; 19 | 20; 20 |
| During `verify` | 20,000 | 19 | 29 | 23 |
| Before and while a lost store is made good | 30,000, but 5,000 with 12 stores | 20; 27 | 15; 15 | 17; 19 |
| While a store fills an empty disk | The same | 29 | 24 | |
| Before and while a lost memory node's pages go to the others | 10,000 | 35; 26 | | 14; 36 and 44 |
| While a restarted memory node is refilled | 10,000 | 26 | | 31 and 45 |

With four memory nodes, a quarter of all misses go to storage when one is lost, and not a sixteenth. **The cluster of 12 stores did not bear that.** Its primary's machine
lost a third of its time to other guests, its payments fell to between 4,000 and 7,000 a second, and its refill nearly stood still until they were stopped.
No transaction failed in the periods that we looked at. After the restore with the whole archive, the books of the clusters of 12 and 24 stores balanced. The audit of the smallest was
cut off after 100 s, with no result.

## Not run for this page

The .deb and the systemd units; TLS; losing the primary; the standard scale of 256; 128 memory nodes; a real network. With 102 GiB: a power cut,
which only the rehearsal had; an absence that outlasts the log; and stores that have run long enough to fold their extents.

## Projected to full size, for fewer stores

These are the times at 1.5 TB for fewer stores, with a backup server for every three. They are 96 times those of [the run with 17 GiB](#6-12-and-24-stores)
on separate machines. There any store could take a lost one's shards. With zones only those of its zone do, at up to 320 MiB a second each.

| Minutes at 1.5 TB | 6 stores | 12 stores | 24 stores |
|---|---|---|---|
| A lost store's copies are made again | 31 | 13 | 3 |
| A store on a new disk copies its pages | 47 | 26 | Not run |
| Full backup | 39 | 17 | 9 |
| `verify` | 102 | 51 | 27 |
| Restore | 103 | 63 | 41 |
| Replaying an hour of 120,000 transactions a second | 15 | 5 | 5 |
