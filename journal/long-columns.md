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
