# The refill passed over a page while a blank frame stood in its place

## How it showed

Found by running `MemoryNodeFailure.TheChangedPagesOfADeadNodeAreRebuiltAndRefilledElsewhere` on other seeds. On 13 of 299, one page had no copy
after the refill had ended, and cost a read from storage.

## Cause

`BufferPool::create()` puts a blank frame in a page's place. If no format follows, the page is again what it was. But meanwhile the refill took it
for a page that should have no copy, and nothing called the refill back. The trees create only pages that are free, so it took that test's workload.

## Fix

A blank frame's page keeps the version that it had before (`version_to_keep()` in `pool/local/frames.h`). All 299 seeds pass.

## Tests

`MemoryNodeFailure.APageIsRefilledAlsoWhileABlankFrameStandsInItsPlace`.

## Cost

None known.
