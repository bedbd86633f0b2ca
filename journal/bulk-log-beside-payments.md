# Bulk work gives way in the log

**In short.** One class, `BulkPace`, decides when bulk work may write more log. It bounds what a payment finds ahead of it,
keeps a quarter of the log's room for short commits, and has a large commit come in parts while they are running.

## Problem

The log is one queue, and a commit is durable only when all before it is. Reading the code showed six ways for bulk work
to get ahead of a payment. The figures are from `src/txn/bulk_pace_test.cc`, in simulated time.

| How | Before | Now |
|---|---|---|
| Each bulk writer had its own allowance of log that is not durable | 4 groups for each | 512 KiB for all, and one group for each |
| A commit was one group if it fitted | up to 16 MiB, and half of the cache latched | 1,024 leaves; 1 MiB beside short commits |
| [Admission](back-pressure.md) slows everybody alike, so a load used up the room between two checkpoints | the longest payment took 206 ms | under 50 ms |
| A payment that moved its row out of an overlay counted as bulk work | it waited for the slowest keeper, under its lock | it does not wait |
| The merges of leaves after a mass DELETE were not paced | as fast as one task can | like other bulk work |
| A bulk UPDATE's snapshot needs the log saved to a file, and every writer stopped when that fell behind | all at 3/8 of the tail | large writes at 3/8, small ones at 5/8 |

The same reading showed that nothing was fetched ahead in a tree while one of its overlays was being folded, so that the
misses of a payment came one after another for as long as that took. Now the base is fetched ahead as ever. And the
fold waits so often that the scheduler took it for short work: it pushed all 26 hot leaves of a test out of the cache.
As long work it displaces 3.

The committer and the bulk writer also each had their own rule for a slow keeper, with limits of 2 s and 0.25 s.

## Options

| Option | Trouble |
|---|---|
| Two queues in Admission | It would order the requests for space, but bulk work would still take the last of the room whenever no payment happened to be waiting |
| Always send a commit of over 1 MiB through an overlay | An overlay writes each row twice, and a load into an idle database commits some megabytes at a time |
| A setting for the bulk rate | Nobody knows the right value, and it is wrong at night |
| **Give way only while short commits are running** | Chosen. A short commit notes the time at most ten times a second, so the others read one shared cache line |

## The fold waited for its leaves

On an overloaded machine, at 50,000 payments a second, the fold of an UPDATE took longer than the statement, though it
needs less of the processor. Each group fetched its own few leaves of the base, and waited for them. A bulk writer whose
keys lie close together now reads a window of leaves ahead. For a million rows and a cache of 32 MiB, twice each on a
busy machine:

| COMMIT of | Waits for a page, before | now | Seconds, before | now |
|---|---|---|---|---|
| UPDATE | 2,487 and 2,528 | 27 and 41 | 1.06 and 1.14 | 0.38 and 0.47 |
| DELETE | 4,831 and 4,493 | 296 and 111 | 1.10 and 1.18 | 0.56 and 0.91 |

## A wrong guess

The reserve of room first shared its floor with the slow keeper's rule, 8 MiB/s. Payments write about as much at 40,000 a
second, so a load at that floor would halve the time that the reserve lasts. There must be a floor, since bulk work holds
locks; it is now 1 MiB/s.
