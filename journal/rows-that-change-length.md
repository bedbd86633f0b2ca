# Why payments that change a row's length are slow

**In short.** The cause is the system call in `Fiber::trim_stack`. Where leaves are full, it doubled the primary's CPU time
for such a transaction. Nothing has been done about it.

## What was measured

pgbench sent `BEGIN`, one `UPDATE` and `COMMIT` as a pipeline from 64 clients, to a primary with 8 workers. The table had
20,000 rows with a text of 300 bytes, in full leaves, and all were in the local cache. The update wrote a text of 300 bytes, or
of 298 to 300. The machine had a load of about 100 on 32 cores, so we took CPU time and not rates: six runs of 96,000
transactions for each row below. `strace` counted the calls in two further runs of 6,400. For the last two rows, a preloaded
library made `madvise` return at once when it was asked to trim a stack.

| Length | The call | Calls for each transaction | User time, us | System time, us |
|---|---|---|---|---|
| Kept | is made | 0 | 13 to 15 | 22 to 28 |
| Changed | is made | 0.66 | 19 to 22 | 51 to 63 |
| Kept | is skipped | | 14 to 17 | 24 to 27 |
| Changed | is skipped | | 14 to 18 | 23 to 28 |

Without the call the difference is gone. With texts of 1 to 30 bytes in place of 15, and 3 workers, there were only 30 calls in
6,400 transactions, and no difference beyond the noise.

## Why

This is by reading. A row of another length is erased and inserted again. If the gap in the middle of its leaf is too small
for it, `PageEditor::compact` copies the page to the stack: 16 KiB, below the 4 KiB of `PageEditor::splice` and the frames of
the commit. That passes 32 KiB, so at the task's next wait the stack is given back, and the next compaction faults it in again.
Two texts of one length are exchanged in place.

The runs that the README quotes were not repeated. Their script was not kept, so it is likely, and not shown, that their leaves
were as full.

## What could be done

`compact` could copy to a buffer of its thread, since it never waits. That would leave the bound on memory as it is.
