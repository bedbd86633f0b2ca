# A memory node that froze among slow ones stalled payments for 2 s

## How it showed

Found by the tester of [the fix for races on a full link](pool-races-keep-a-link-full.md). Three memory nodes answered in 40 to 70 ms, and one froze.
Although storage was quick, 7 to 16 of 24 clients waited until the primary hung up.

## Cause

That fix let few fetches be raced while the typical node was slow. A link reports each fetch as overdue only once, so one that was refused was never raced.

## Fix

That fix is undone. Every fetch from a late node is raced again.

## Tests

`MemoryNodeFailure.NorDoesOneThatFreezesAmongSlowOnesHoldUpAnything`.

## Cost

On a full link, the races keep it full again. They [no longer fail reads](pool-races-keep-a-link-full.md#fix).
