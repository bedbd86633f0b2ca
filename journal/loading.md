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
