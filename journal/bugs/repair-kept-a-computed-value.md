# `release-page` kept a value that was computed from damage, and said that no row was lost

## How it showed

It was a known issue, and an independent test of the repairs showed it on real nodes. Bits flip in a balance in the primary's memory, and `balance = balance + 1` then commits a result that follows from the wrong value. The stores quarantine the page, but the new value passes its proof.
The repair took the cache's copy without a word. So it did for a row that was deleted because its damaged value met a condition, and for any leaf of the catalog that a cache still had.

## Cause

The stores tried to tell from the redo whether an update had overwritten all damage, and marked the page a second time if not. That had been refined [twice](repair-kept-a-damaged-short-column.md).
But redo has only old and new bytes. It cannot show whether `SET x = 7` or `SET x = x + 1` made them.

## Fix

A record that does not apply proves that the primary's copy differed from the stores', and nothing more. So no mark decides any more, and every quarantined leaf is in doubt, whichever cache has it.
`--accept-loss` keeps the cache's copy, so the consent loses nothing. That took one more change: a long row was deleted if a chunk of it lay in such a leaf. It is now named and kept. A cached leaf of the catalog needs `--without-proof`, as H10 says.

To mark only the changes whose old bytes differ would have spared the operator one flag after a damaged version in a page's header. It would have left unmarked the pages that earlier versions had quarantined.

## Tests

`test_a_release_names_a_row_that_was_computed_from_the_damage_although_the_update_overwrote_that`, and the two beside it for a deleted row and for the catalog, in `test/operations/test_faults_in_memory.py`.

`test_a_release_deposes_no_primary_that_it_merely_cannot_find` expected a release without consent to succeed after just such an update, which was the bug. It now gives `--accept-loss`, and asserts all that it did.
A unit test expected the same of a whole database. Its successor, `Repairs.NothingIsLostWhileTheCacheHasASoundCopyThoughItsLeavesNeedConsent`, asserts the three refusals, and still that nothing is lost.

## Cost

The operator is asked for consent also where an update has overwritten all damage. The repair then checks the table's foreign keys again, and a published table loses its slots.
