# The main job and its target

**In short.** Spillway is judged by one job: posting payments to a ledger from network clients, with 1/24 of the data in
the local cache. We chose it because it loads every part that Spillway adds, and because a single stale page makes the
books wrong.

## Problem

"Fast" means nothing for a buffer pool until the work is fixed. A pool can look perfect on a workload whose hot set
fits, and a log can look perfect if nobody waits for it.

## Options

These were weighed before there was code. None was run.

| Candidate | Why not |
|---|---|
| Random page reads through the pool | No commit, so it cannot show the cost of keeping remote memory honest while pages change |
| YCSB or sysbench | No invariant ties rows together: a stale page gives a plausible answer and nobody notices |
| TPC-C | Its hot set is small at any size that fits one machine, and most of its cost is SQL |
| **A payment from a network client** | Chosen |

## Choice

A payment inserts one row, debits a wallet and credits a merchant, and is acknowledged when durable
(`bench/yardstick/`). With 1/24 of the data cached it misses about twice, dirties both pages that it missed, and takes
one lock that is sometimes hot. So it loads every part that Spillway adds. A fifth of the traffic reads a balance and
the payments behind it, so that one stale page is a wrong answer.

The number is the highest offered rate at which payments keep p99 <= 10 ms, counted from when each was due, with the
books balanced afterwards. The 10 ms is our own assumption. The target is the rate of the reference ledger that Spillway
was designed for: 120,000 a second, on 1.5 TB of hot data with 64 GB of cache. Before there was code, PostgreSQL 15 with
everything in RAM was measured at 28,000 to 31,000. The [README](../README.md#speed) has the present figures for both.

## What it did to the design

At 120,000 a second, whole pages are 240,000 fetches and as many evictions: 7.9 GB/s, to change about 200 bytes a
payment. That ratio is why a redo record names the key that it changes, rather than a place in the page. The same record
then applies to a part of a page, so only that part [has to be fetched](what-crosses-the-wire.md).
