# How full a load leaves its leaves

**In short.** A load that fills every leaf is followed by a wave of splits, which slowed the rig for up to 25 s. A load
of scattered keys now fills each leaf to a different level (`43347f7`), at the price of 44% more pages.

## Problem

For 12 s after a load on one machine, and 15 to 25 s on another, the rig did 30,000 to 100,000 transactions a second
with most cores idle. The load had filled every leaf, so the first payment into each of 170,000 leaves split it. A split
logs the 8 KiB that move, and three logs and three flushers write them: 8 GB at once, on a disk that gives 1.5 GB a
second. A commit's sync took 2 to 16 ms meanwhile. The halves were then equally empty, and so split together again when
the table had doubled.

At full size the first wave would be 43 million splits, and last for half an hour or more (worked out, not measured).

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Leave a tenth of each leaf free, as PostgreSQL does | The wave comes later, and is as large |
| Log a split without its content | The new page could then not be rebuilt from its own records, on its own storage node |
| Split unevenly, and move the smaller part | Half the bytes in the first wave, but the larger part splits again sooner, and leaves are emptier for ever |
| **Load each leaf to a different level** | Chosen |

A tree that has long taken inserts at random has leaves that can still grow by anything from nothing to all that they
hold, evenly spread. A load now makes such a tree at once, so there is no first wave and no second. The idea is that of
Glombiewski, Seeger and Graefe, "Waves of Misery After Index Creation" (BTW 2019).

Such leaves are 69% full, so the table takes 44% more pages. That is wasted where no key can ever land among the loaded
ones. So consecutive keys, which differ only in their last two bytes, still fill their leaves, and so do rows that are
appended a few at a time. It is still wasted on a loaded history with sparse keys that only ever grows at its end. The
cost falls on the memory nodes and the cache. Disks and the log do not pay it, since they store no free space.

## Measured

Standard rig, `uniform`, flat out, on 27 cores of a busy Xeon, one run each.

| | Full leaves | Uneven |
|---|---|---|
| The first four periods of 3 s, thousands a second | 32, 57, 71, 137 | 171, 144, 153, 181 |
| Written to the disk in the worst of them, MB/s | 917 | 232 |
| Load | 23 s | 25 s |
| Data at the end | 8.0 GiB, after 13 million payments | 7.1 GiB, after 6 million |

## A wrong guess

We first blamed the allocator's latches, which every split took for its whole length. They are now held only while the
split is logged (`55bd06e`), but the slow start stayed.

## Fuller leaves

Payments' leaves are a third empty, which costs remote memory. So we tried loading them fuller, by letting each grow by at most a half or a tenth of its content instead of all of it.
Scale 1024, four workers on 12 cores, twelve turns of 0.4 s each, in which the payments grew by about a tenth.

| A leaf can grow by up to | Data after the load, MiB | After the turns | Splits for a transaction | Log for a payment, bytes | The primary's CPU time |
|---|---|---|---|---|---|
| **All of it** | 1,624 | 1,694 | 0.0068 | 230 | 1.00 |
| A half | 1,495 | 1,606 | 0.0111 | 272 | 1.00 |
| A tenth | 1,380 | 1,805 | 0.0468 | 628 | 1.14 |

The middle row saves 8% of the memory, for 18% more log and 12% more bytes from memory nodes. The saving does not last, since random inserts bring any such tree to 69%.
So nothing was changed. Only moving rows to a sibling before a split would keep leaves fuller, and that needs two whole leaves where a split needs one. It was not built.

## What bounds a load

The standard rig took 47 s to load, and the aim was 35 s or less. It was missed: **the bound is the one disk that the rig's three storage nodes share.**
A load writes 5.5 GB of log, which is its rows and little else. Three keepers and three stores make 33 GB of that.

| Standard rig, one run each | Load, s | Log while the disk is fast, MB/s | While it is slow |
|---|---|---|---|
| 32 cores, twice | 52.7 and 49.8 | 170 to 183 | 62 to 91 |
| The same, with no node kept to its own cores | 44.2 | 210 to 228 | 72 to 77 |
| The same as the first, with `--log-limit 1GiB` | 35.5 | 160 to 200 | 102 to 107 |
| 12 cores of another machine, with the files in RAM | 31.8 | 156 to 189 | |

After some 9 GB that virtual disk falls from over 1,000 MB/s to about 450, for ten seconds or more at a time. Plain `dd` falls likewise, from 2,300 to 510.
Meanwhile 25 of the 32 cores are idle, and a batch of log takes 100 to 300 ms. A smaller log reuses its files sooner, which seems to suit the host's cache.
Files in RAM took 59.6 s on the 32 cores. We did not find out why, but suspect [the first touch](first-touch.md) of a fresh machine's memory.

On 12 cores the load is bound by CPU time: 154 s in the clients, 92 in the primary, 73 in storage, and 22 in the memory nodes. No function of ours has over 5% of the nodes' time.
So a disk that kept its pace would give 24 to 32 s. We had guessed at the log's thread, and then at the cores that `up` gives the storage nodes. Neither is the bound.

What is left is to write less. Compression takes only a fifth off the yardstick's random text. A load that sent its pages straight to the stores would halve the bytes,
but standbys, archives and snapshots all rest on the log having every page.
