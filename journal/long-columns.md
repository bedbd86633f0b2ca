# What does a long column cost those who do not use it?

**Nothing. It is stored by itself, and compressed.**

## The problem

A row of over 4 KiB was cut into chunks as one string. So each statement fetched all of it, and a column that changed its length moved every later chunk.
PostgreSQL also compressed the benchmark's texts, and Spillway did not.

## Options

| Option | Trouble |
|---|---|
| A second tree for long columns, as TOAST is | Every reader of rows, and each rewrite, repair and check, would have to know of it |
| Compress the whole row | A change to one number would log all of it |
| Keep the row's first bytes in its entry | It helps only the columns before the long one |
| **The writer names the parts of a value, and the engine stores each by itself** | Chosen. A reader that asks for nothing special still gets the whole value |

The limits were chosen, not tuned. Rows under 2,000 bytes are left alone, about as in PostgreSQL, so a payment never meets the compressor. Columns over 128 KiB are not compressed, since LZ4 cannot be preempted.

## Measured

At scale 4096, on the machine of [blind-writes.md](blind-writes.md), one run each. The bodies of `scans` do not compress, so they show what the parts gain by themselves.

| `scans`, of 2 to 20 KB | Before | After | PostgreSQL |
|---|---|---|---|
| `touch-scan`, which changes a number, a second | 57,000 | 226,000 | 57,400 |
| Its bytes to and from memory nodes | 17,400 | 67 | |
| `rescan`, which replaces the body, a second | 12,800 | 12,100 | 13,400 |
| Loading, s | 3.5 | 3.1 | 2.8 |

The texts of `documents` and `invoices` repeat one digest, and shrink to a few percent. **Both data sets then fit into the cache,** so the next figures flatter: real text shrinks far less.
Those after the change are at scale 2048, with twice the rows.

| | Before | After | PostgreSQL |
|---|---|---|---|
| `rewrite`, a second | 12,900 | 156,000 | 61,900 |
| Its log, bytes | 23,800 | 277 | |
| `amendments`, a second | 27,500 | 118,000 | 55,000 |
| Loading documents, us a row | 73 | 7.9 | 15.5 |
| Loading invoices, us a customer | 138 | 21 | 50 |

Replacing a body that does not compress still logs the old one too, since snapshots are served by undoing the log.

## What went wrong

An index build skips patches that lie within columns which it does not need, by their offsets. Those mean nothing in a parted row, and an existing test caught a build that missed an update.
A tree now says whether it has such rows.

A column that the planner wrongly took for unused would now read as empty, but only in a long row. So the differential tests were run once on a build that made a part of every text, however short. All 462 passed.

## Later: long values that come and go

A ledger had fetched six times what it logged. We counted the bytes of two loads whose values do not compress, on 40,000 rows each, with a cache of 32 MiB. One is `rescan`.
The other deletes a row of 1 to 7 KB and inserts another. Each figure is from one run of 96,000 transactions.

| Bytes for a transaction | Delete and insert | `rescan` |
|---|---|---|
| The new value, on average | 4,100 | 11,200 |
| Logged, and as much sent to memory nodes | 9,700 | 23,500 |
| Fetched, before | 16,900 | 29,600 |
| **Fetched, after** | 10,800 | 19,100 |

**Most of the waste was free space.** Leaves of long values are half empty, and one value's chunks often have a leaf to themselves. No slice of such a leaf is smaller, so it came as a whole page of 16 KiB. It now comes as its image.
The memory nodes took 39 and 55 us instead of 42 and 77, but on busy cores. A split or a merge still fetches whole pages.

The log is as it was, and so is what the stores are given: the old value and the new. We looked at three ways to leave the old one out, and built none.

| Option | Trouble |
|---|---|
| New chunks get new keys, and the old ones are erased unseen once no snapshot needs them | Every reader of history would meet an edit that cannot be undone, and something would have to collect the chunks |
| The stores, or the forwarder, turn a replacement into "ensure present" | The old bytes are how a store finds that the primary computed from a damaged value |
| They keep only a checksum of the old bytes | That is sound, and would nearly halve the stores' writes and the redo to memory nodes. It needs a new form of edit, in the code that all tiers apply |
