# A refill brought pages of an abandoned history (pool-1)

## How it showed
An independent test of the pool put the keepers' directories back beside a standby and its memory nodes that kept running. The abandoned history had set 600 balances to 66,
and the present one set them to 111. The primary then read 115 to 239 of them as 66.

## Cause
A transfer named no history. A memory node gave whatever it held, and the home took it as a page of its own timeline. The only guard was that the other zone's standby was warm.

Listing every path showed a second gap. A primary asked a store for its point once, when it connected. The store could then follow other keepers, and answer with their page of the same version.
That was found by reading, and was not shown on a cluster.

## Fix
Each page of a transfer bears its source's point. `Images::add` takes no image without one, and `Service::take_delivery` is the only way in. It refuses by hanging up, so the order fails and the refill turns to storage.
Each reply of a store bears its point too, which also saved a round trip after each copy of an extent. [The table of all paths](../../docs/internals/histories.md#where-the-history-is-checked) is in the documents.

Putting the primary's timeline into the order was the other option. Then each kind of source would have had to check, and a source that is behind on an earlier timeline of the same log could not have told.

## Tests
`MemoryService.TakesNoPageFromANodeThatHasGoneOnInAnotherHistory`, and both cases of `test/pool/test_refill_of_another_history.py`.

## Cost
A page that is transferred takes 16 bytes more, and a store's reply 24. A memory node keeps its primary's lineage, which has 16 bytes for each start of the whole cluster.
