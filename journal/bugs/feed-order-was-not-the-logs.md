# The feed was not in the order of the commits

## How it showed

An independent check of recorded histories found it. A transaction of 20,000 rows opened the next day. Payments that were acknowledged before it took effect came after it in the feed, so a subscriber passed
through states that the primary never had. Short transactions overtook each other too.

## Cause

A transaction drew its position before it wrote its pieces, and before its commit had a place in the log. That ordered only transactions which waited for each other.

## Fix

The position is the end of a key, and that number is drawn inside the tree's batch: after its leaves are latched, and under a latch that is held until the log's space is claimed. Until then the key holds a guess. If the
real number belongs in another leaf, the batch has lost a race, which it already knew how to handle. A transaction of more than 2,000 bytes stores its pieces under a name of its own, and only a pointer under the
position. That row never spills, so it is in the commit's own group even when all else is staged.

A commit chooses its tree before it has a position. So a segment ends only once those that chose its tree have finished, and the reader looks into the next tree too.

| Rejected on paper | Why |
|---|---|
| One mutex from the draw to the commit, or placing commits in the order of their positions | Payments would wait for bulk work and for each other's page misses |
| Check the order at the claim, and draw again if overtaken | Under load most commits are overtaken, and a long one might starve |
| Stamp the log's position into the value, and let the reader sort | Consumers' positions would need an index of their own, and the redo would have to be patched |
| Begin segments at a standstill | Large commits that overlap would put it off for good |

The commit time in the messages is still taken before the commit, so it need not rise, as in PostgreSQL.

## Tests

`test/operations/test_feed_order.py` demands that the feed passes through every state that a reader saw. Without the fix it missed 1, 9 and 1,103 of about 3,000 in its three cases. The chaos suite's `feed`
workload makes the same check under faults, and `NumberedRows.*` test the engine's part.

## Cost

Published commits pass one more latch, for the redo of their last leaf, and find that leaf by a descent. Others test one more pointer for each row. 0.3.0 cannot read the pointers; its own entries stay readable.
