# Pipelines in one step

**In short.** A pipeline's messages are decoded once, all its keys go to the engine in one call, and each statement then runs
in one step, in memory that its worker keeps warm. On a busy machine the protocol and SQL went from about 6 us to 4.4. The aim
was half, and it was missed. [Flat lists](flat-lists.md) came later.

## Problem

The protocol, SQL and preloading took 9.5 of the 40 us of a payment. Each statement passed through Bind and Execute, and was
checked, locked and timed in both. It copied `shared_ptr`s, 65 locked operations for a payment. Its Bind was decoded twice. The
task slept once for each missing leaf, and its state went cold each time.

## Options

| Option | Outcome |
|---|---|
| Compile statements by key into flat lists, with an executor of their own | Not built. `Insertion::run` and `Modification::run` were about 2% of the primary without the engine below them, and that time lay on cache misses. Foreign keys and partial indexes would have been written twice |
| Keep the commands, and remove what surrounds them | Built, as below |
| Patch a column in the stored row | Not built. Reading and encoding rows was 0.26% of the primary |

## What each change gained

All figures are from an AMD EPYC with a load of 70 to 120, with two saturated workers, 256 clients, four memory nodes and the
data in `/dev/shm`. One program's rate varied by a factor of two between runs there. So the figure is the samples of `perf` in a
layer for each sample in the kernel, whose work these changes do not touch. Other changes landed between the pairs.

| Change | Layers | Before | After |
|---|---|---|---|
| Bind, Describe and Execute in one step; a statement lends its text without a reference count; one clock reading for each statement; keys in one call (one pair) | `pgwire`, `sql` | 0.28 | 0.21 |
| The fetch comes before BEGIN, and the session is preloaded after it; frames and buffers are borrowed from the worker; the last eight statements are preloaded without walking their table (two pairs) | `pgwire`, `sql`, `txn` | 0.42, 0.42 | 0.31, 0.34 |
| The same | `pgwire`, `sql` | 0.27, 0.27 | 0.19, 0.21 |

The parts of one row were not measured apart. Between the first two rows the figure had gone back up: the task now slept once,
but in a new place, after which nothing preloaded its state.

Start and end in turns, two runs each, as samples for each transaction:

| | The primary, us | `pgwire` and `sql`, us |
|---|---|---|
| Before | 49, 61 | 5.5, 7.2 |
| After, with that day's changes to the tree, the pool and the commit | 39, 41 | 4.5, 4.3 |

Preloading a pipeline's slices together when it wakes gained nothing: `page` and `pool` had 10.2 and 10.4% of the samples without it,
and 10.7 and 10.1% with it. It was taken out again.

## Statements of many rows

Lists of keys, the rows behind an index, the inner side of a join, upserts and cold index entries hand over 64 keys at a time.
A leaf hint now outlives its first use, so a row that is scanned and then locked is found once. An update leaves an index
alone if none of its columns has changed. A batch of 100 payments took 1,800 us of user time before, and 1,340 ten minutes later with these changes
and with that day's changes to the tree and the pool. Their own share was lost in the noise: SQL is under 5% of such a batch, and
the commit a quarter.

| Tried or considered | Found |
|---|---|
| 256 keys at a time (the commit "Look 256 keys ahead") | For batches of 100, the kernel took 343 and 417 us instead of 463 and 671. For payrolls of 50 to 1,000 there was no clear change. With storage alone, the overlap of an insert's misses fell below 3, so it was taken back. We blamed the small cache, but the bug in the next row is the likelier cause. It was not tried again |
| Waiting only by `Arrivals` when a descent stops at an inner page | That wait leaves out pages from storage, so 60 lookups below cold inner nodes went one by one: an overlap of 1.0. Reading one of those keys for real, and then descending again, gave 11 |
| Sorting a statement's keys | Not built. It would change the order of `RETURNING` and of errors, and descents in step already overlap their misses |
| Queueing index entries even when their leaves are cached | Not built. A later row's CHECK would fail before an earlier row's duplicate key |
| Joining the turn's batch while rows are locked | Only for more than eight keys. Others queue for those rows meanwhile |

## What stands in the way

No line of these layers has more than 0.4% of the primary. What remains is first touches after each of a payment's four waits,
and the task's own stack. Running the statements on a second, warm stack was not tried. With one round trip for each
statement the kernel takes 64% of the primary, and these layers 7%, so such payments gained little.
