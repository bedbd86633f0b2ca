# A record of the keys that are in doubt

## The problem

A quarantine was a mark on the stores' copy of one page. The primary did not know of it, and went on using its cached copy. Each record that it made from that copy could erase the evidence:

| Write | What happened to the mark |
|---|---|
| A split | It stayed on the lower half, with narrower fences. `--discard-rows` then deleted sound rows and kept the damaged one |
| The split of a root, a merge | The page was formatted or freed, and the mark was gone |
| A rewrite by ALTER TABLE | The tree was freed |

Three rounds had each refined what the mark means. The fact that was never recorded is: these keys of this table have lain in a leaf on which the primary and the stores disagreed.

## The options

None of the rejected ones was built, so they have no numbers.

| Option | Verdict |
|---|---|
| The mark survives a format, and passes to the pages that a format names as ancestors | A store may not hold the ancestor, since pages are spread. Every format would have to read a page |
| The primary asks the stores before a split, a merge or a rewrite | A commit that splits a root would wait for a store, and the answer is stale once the latch is taken |
| The primary polls all stores | Each answer on the usual connection ends a store's silence, which is how a hung disk is noticed. A new connection each second costs a handshake for each store |
| The stores keep the record | It needs a new file, its repair, and a place in backups. Only the primary knows which table a tree is, and when it is rewritten |
| The stores find, and the primary records in the list of trees (chosen) | Backups, restores and failovers keep it with no further code. A sound cluster sends no message for it |

## How it works

- **The range.** A quarantined leaf keeps its upper fence at a split. That is a function of the redo, so it does not matter when a store notices.
- **Redo that nobody has judged.** A store checks proofs only when it builds a page. When a format or a free record replaces redo, the store sets that history aside and builds it in the background.
  The queue has 16 MiB. In a flood, as when a large tree is freed, what does not fit goes unjudged. Pages that are known to be quarantined have 16 MiB more.
- **The hand-over.** A store that has doubts says so before its answers to the primary, which probes it every second. The primary fetches them, writes them, waits for the log, and only then lets the store forget.
- **The end of a doubt.** An entry names the logical tree and a position in the log. It holds while the tree's base is no younger than that. So DROP, TRUNCATE and a repair end it in the very commit that replaces the rows, and a rollback does not.
  A rewrite copies the entries to the new tree before it commits. For doubts that arrive later, the primary remembers its last 8,192 rewrites and overlays.
- **A repair beside writers.** Its new tree inherits the doubts that the repair's own survey did not have, so consent covers only what was named.

## Wrong guesses

- We first meant to record only what the stores had already noticed. But a table of one page is formatted anew by its first split, long before any store builds it. Hence the queue.
- A range that reaches the chunks of long values made `--accept-loss` delete their rows. For a table that had grown from one page, that would have been every long row. Such rows are now named one by one, and kept.
- We tried on paper to keep the wide fence no longer than the true one, by rounding it up. At a split near a round number that would put 65,536 ids in doubt.

## What it costs, and what is left

- The list of trees has format 3, which 0.5.0 refuses.
- A store builds each replaced page that has unjudged redo, one at a time. We did not measure that.
- The wide fence may be a few bytes longer than the primary's. An insert that fills the primary's leaf to those last bytes is then skipped on the stores. Its key is in the range that is named.
- Between a store's finding and the record, about a second, a doubt whose page has been replaced is only in the stores' memory. It is lost if all holders restart just then, having checkpointed past the record.
  A doubt about a tree that has already been rewritten is lost if the primary fails in that second.
- Rows that a statement copies to another table, or to which it gives another key, take no doubt along. The range that they came from stays in doubt.
