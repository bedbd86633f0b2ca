# A directory that grows with the hot data only

## The problem

The directory took 1 GiB for each TiB, hot or cold. A cold primary or a new standby learned all of it before any refill began, and each census and each
sweep for heat walked all of it. The target is 6 TB hot of 25 TB.

## Giving entries back

Latches and pins live in the entries, and are taken without any other lock. So the hard part is to know that nobody is about to take one. Only the last option was built.

| Option | Trouble |
|---|---|
| A hash table of the hot pages | It is exact however they are scattered. But entries move or are reused one by one, so every pin must validate |
| Keep the flat array, and zero cold parts with `madvise` | Pins and shared latches count by blind additions, which the zeroing would lose. It also breaks up the huge pages |
| A count of users for each block | Two more locked instructions, on a shared line, for every page that is reached |
| **Blocks of 512 entries, freed after a grace period as in RCU** | Chosen. Tasks are never preempted, so the period is one empty task on each worker |

A lookup already went through a table and tested for null. That test now also sees a block that the clock's hand has marked, so recording use costs nothing.

## Why a stale copy is still refused

A copy is only ever compared with a known entry. So the question is whether an entry can be learned wrong.

- **The store lags** behind a change that was forgotten. Each block leaves a floor in its slot of the table, and the store must have applied that much. One floor
  for all blocks would do, but then a lagging store could not serve even pages that have not changed for a year.
- **The answer is slow,** and meanwhile a page is changed and forgotten again. The learner holds the block from before it reads the floor.
- **The change is not durable.** A block stays until its redo has been forwarded.
- **The store is ahead of a standby.** The standby waits for replay to reach the versions that it was told, which makes those entries known. A page that is freed further on is
  listed as never written, so a descent that finds such a page twice waits for replay too.

## What is cold

Memory nodes evict without telling the primary, so an entry's holder says nothing. Heat cannot decide either: one cold read adds 512 entries and one miss, so
heat would never fade. Hence a limit, and a clock over the blocks.

The allocator used to give out the lowest free id, so one new leaf of a hot table among 512 would have kept every block. A tree that has taken 512 pages now takes whole blocks.

A cold successor finds the end of the database by an exponential search. It then learns the blocks that the memory nodes list, and those also name the pages of a node that was lost.
If all memory nodes and all database nodes are lost together, nothing says what was hot, and the refill follows the first misses.

## Measured

`bench/cold_data`, with 1 GiB of remote memory and a hot table of 40 MB. Each cell is one run on a busy machine. A time lasts until the killed nodes are back, the refill has ended and
the standby is warm. The larger size took 4.4 GiB of disk, and stands for 0.33 TB.

| Blank pages | 2 million, before | 20 million, before | 2 million, now | 20 million, now |
|---|---|---|---|---|
| The primary's directory, MiB | 36 | 332 | 2 | 2 |
| Both database nodes start cold, s | 3.1 | 20.1 | 1.3 | 1.2 |
| The primary is killed, s | 2.3 | 19.3 | 0.6 | 0.7 |
| A memory node is killed, s | 1.1 | 3.4 | 0.5 | 0.5 |

Projected to 6 TB hot of 25 TB, the directory takes 7.9 GB at its limit, in place of 24.4 GB. The floors of all 25 TB take 24 MB of that. A cold successor learns 366 million versions in place of 1,526 million.

The main job, at scale 4096 on three workers, ran at 0.97 to 1.10 times its former rate in eight pairs of runs. It fits into remote memory, and so forgets nothing.

A miss in a forgotten block takes one more round trip to a store. The memory of forgotten blocks is used again, but is not given back to the system.

## How it was checked

Half of the cluster's simulations have blocks of one to four pages, which are forgotten after 8 to 256 ms. Without the floor, seed 4 reads an old balance.

Without the hold on a block that is being learned, 1,000 seeds pass, so `versions_test.cc` tells that story by hand.

One seed found a bug. A writer's stale hint led to a page that had been freed and forgotten. Stores list that as never written, so the commit failed with `XX000`.
We had checked only that descents cope. Such a page now comes back as free, just below its floor.

## A deposed primary saw damage

Seeds 7103759 and 7106380 told a client that a sound page did not fit its parent. A primary that had been replaced learned a forgotten block again, and took a page that its
successor had freed for one of its own freeing. It now draws that conclusion only while it is in touch with the keepers.
