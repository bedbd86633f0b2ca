# A store that an older primary had drained was listed again, or joined under another name

## How it showed

Found by the tester of the fix for removed stores. A primary of `978031b` drained a store, and another took its address. After the primary's upgrade the first was listed as down, and `status` said Degraded.

Found by its fixer, by reading: the drained directory of such an order joined again if it was renamed. So it was with any order that such a primary had written again.

## Cause

An order covers the directories that were born by the position at which it ended. An older primary notes none, and drops those that it finds. The order then covered no directory that knows its birth.

## Fix

OB8 in `order_book.h`. If a younger directory is listed at the address, the order covers the one that is listed under the removed name. Otherwise the primary repeats the order, which gives it
a position, as soon as no store holds the address. Until then nobody joins there. A store that holds shards is never taken for the removed one by its name alone, since a successor may have been given that name.

What the older primary lets in while it leads cannot be helped. That store is listed, and can be drained again.

## Tests

`OlderOrders.*` in `src/cluster/orders/order_book_test.cc`, which write the row as the older primary did. The tester's case was run again with `978031b`.

## Cost

One commit after the upgrade. A successor that has not joined by then may be taken for the removed directory, if the removed name is no longer listed at that address. It warns, and must be emptied.
