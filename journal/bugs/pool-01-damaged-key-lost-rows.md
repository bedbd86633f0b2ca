# One damaged key on a memory node made a descending scan lose rows

## How it showed

With a bit flipped in a memory node's copy of a leaf, a descending scan returned 49 of 60 rows. The false slice stayed in the
cache, a duplicate key was acknowledged, and the stores then quarantined the page.

## Cause

The node searched for the requested keys and checked the blocks around the result. To cut the slice it searched again, for the
leaf's fence, through other keys that nobody had checked.

Redo that waits on a memory node for a page in transfer had no checksum either. Damage to it would have been applied, and then
given fresh checksums.

## Fix

There is one search, and the slice is cut from the entries that were checked. Waiting redo has a checksum (AP3 in
`awaited_pages.h`). If that fails, the page is not taken, and comes from storage.

## Tests

`CheckedPage.WhicheverByteIsDamagedEachRequestGetsTheRightAnswerOrNone` damages each byte of a page in turn, but for a sample in
the middle of its gap. For three kinds of key it then asks for every kind of slice, before and after every kind of edit.
Also `AwaitedPages.RedoThatWasDamagedWhileItWaitedIsNotGivenOut` and `test/pool/test_damaged_slice.py`.

## Cost

None known.
