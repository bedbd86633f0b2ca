# Redo that proves its result, in fewer bytes

## The problem

A patch logs only the bytes of a row that change, with the bytes that it overwrote. After a fault in the primary's memory those old bytes are wrong,
and no store can apply the record. The store then [guessed](bugs/repair-bad-redo-outlasts-the-caches.md) whether the new bytes were safe to take. Two rounds of
independent tests had each made it invent a balance, and what it refused was lost with the last cache that had the page. In a leaf of the catalog, that brought an old definition back.

Headers were 80 of a payment's 273 bytes, and the log's rate bounds everything behind the primary. Both need a new format, so they changed together.

## The proof

The last patch of an update carries the CRC-32C of the whole new value. A store that cannot apply a record forces each key's patches on a copy, and keeps the result if it has that checksum.
Inserts and erases state their whole result, and are always taken. Guarded trees (the catalog, the list of trees, and the layers of a large commit) log whole values, so no change of theirs depends on what the store holds.
The page is still quarantined, because what was committed may have been computed from a damaged value.

The key is not part of the checksum. The record names it, and the group's checksum covers that.

A failed update now costs only its own key. Before, it cost every edit of its record.

### Damage beyond the patch

We began with the belief that damage outside the patched bytes cannot be noticed. That is wrong. Say a balance of 0x0105 loses its high byte, and is then set to 7.
The patch of the low byte fits, and 0.4.0 served 0x0107 from then on, which nobody had committed. The proof does not fit that result, so stores check it on every update.

| Who checks the proof | For | Against |
|---|---|---|
| Only a store that has failed to apply the record | It costs nothing while redo applies. A flipped bit in a row's text heals when the page is evicted | The mixed balance is served in silence, for ever |
| Every store, always (chosen) | The mix is an error, and the operator learns of the bad memory. The simulation now checks every blind write | A flipped bit in the text quarantines a page. A release from the primary's cache must then not trust that copy (below) |
| The caches too | No memory node could serve the mix until its copy is dropped | A memory node would read 400 cold bytes to change two. Not built |

If the patches fit and the proof fails, the quarantined page takes them. Most of a row is not next to the patch, so the result is usually right, and to skip them would lose every later change of that row too.
So a row in a range that is reported as doubtful may lack a part of a change.

At first a release took any cached copy for sound. So it stored the flipped bit, and said that no row was lost. Now the stores mark a page on which a result stayed unproven, or on which a patch that rewrote the row has repeated its damaged bytes,
and a repair names the rows of every such leaf of its table. It finds them by the outlines that `verify` uses, since a store may not have applied the record yet.
That a patch repeats a damaged byte was at first told only by three unchanged neighbours. The independent check found that this missed a flag between a balance and a time, and a short last column.
So the byte also counts if it has kept its distance from either end of the patch. Redo cannot show whether a changed byte was computed from the damaged one, so in the end [the mark was dropped, and every quarantined leaf is in doubt](bugs/repair-kept-a-computed-value.md).
We also thought of comparing the cache's copy with the stored one, which would name the very row. That misses a memory node's copy, which has the same mix as the stores. It also
needs both at one version, and a busy leaf never stands still.

What no format can show is damage to a row that is only read, or that is copied whole, as in a split or a change of the catalog. That is a limit in the README.

## The headers

| Part | 0.4.0 | Now |
|---|---|---|
| A group's header | 8 | 8 |
| A record's header | 24 | 12 in a new log, and 15 to 18 in a very large and old database |
| An insert, beside its key and value | 5 | 2 |
| A patch, beside its key and bytes | 9 | 3, and 4 for the proof |

- **No varints in the header.** One word says how long all the rest is, and has the size of the whole record, so a scan does not wait for the decoding.
- **`previous` is not a distance.** A record is written before its group has a place in the log, and its size must not depend on that place. Only where several commits of one batch share a leaf is it
  rewritten as a distance, which always fits. A writer that knew a bound on the log's end could use that form for all hot pages, and save up to 3 bytes a record in an old database, with no new format.
- **Each record says which form it has.** Snapshots, the pool and memory nodes read single records, without their group. The eighth byte of the older header is the top of a page id, which is zero, so the short one has its kind there.
  An older edit begins with a number below 8. So no stored file is converted, and no reader is told a version.

The first version of the parser was not inlined, and took 48 ns for a payment's three headers and 114 with their edits.

## A wrong guess about the checksum's cost

The proof at first added 600 ns to the writing of a payment. The time was not in the checksum but in the code after it. ISA-L 2.30's CRC for AVX-512 returns without `vzeroupper`, and our SSE code then stalls.
Every group had always paid that once. `crc32c` now clears that state itself.

## Measured

`redo_bench` on a Xeon with AVX-512, built with -O2 and no profile, while other cores were busy. Each figure is the median of five runs, in nanoseconds for a payment.

| | Bytes | Write | Read the headers | Read the edits too | Apply, as a cache | Apply, as a store |
|---|---|---|---|---|---|---|
| 0.4.0 | 207 | 820 | 9 | 25 | 626 | 668 |
| With `vzeroupper` alone | 207 | 266 | 10 | 24 | 364 | 372 |
| And the short headers | 159 | 296 | 28 | 43 | 396 | 388 |
| And the proof | 167 | 378 | 29 | 42 | 400 | 453 |

So reading a record's header takes 6 ns longer, if the reader uses all its fields. A processor without AVX-512 would not gain the second row.

The yardstick's `pay.sql` ran at scale 8192 on twelve cores, with 128 clients, four memory nodes and 448,000 payments after as many to warm up. The new program ran first. CPU times of single runs vary by more than the difference.

| For a payment | 0.4.0 | Now |
|---|---|---|
| Bytes of log | 274 | 227 |
| The primary's CPU time, in microseconds | 71.5 | 67.5 |
| That of the storage nodes | 18.8 | 16.3 |
| That of the memory nodes | 14.5 | 13.3 |

The aim was 180 bytes, and headers cannot give it. By their sizes, the rows and keys of a payment are about 115 bytes, and its share of the splits about 55, since a split logs half a leaf.
Leaving out the keys' common prefixes there would save an estimated 5 bytes, and was not built.

Denser redo exposed [a store's disk that grew past its bound](bugs/store-full-buffer-outranked-the-disk.md).
