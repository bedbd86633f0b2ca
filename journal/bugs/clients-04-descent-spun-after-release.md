# After `release-page`, statements on the table spun for ever

## How it showed

If the skipped record was a leaf's format, or the parent's part of a split, a scan of the table used a whole core until its
timeout. Before the release it had got a clear error.

## Cause

The descent took every child that was not in charge of its key for a lost race with a split, and began again. A format that
did not apply left an empty leaf of no tree at all.

## Fix

A split or a merge changes parent and child in one group. So if two descents in a row go wrong between the same versions of the
same two pages, there was no race: the statement fails with `XX001`, and names both. A leaf whose format does not apply keeps the
tree and the fences that the record names, so that it is simply empty when it is released.

## Tests

`src/btree/access/navigator_test.cc`, and `test/operations/test_bad_redo.py`.

## Cost

This did not mend a parent that missed a split; [a later fix](missed-split.md) does. `verify` reports a page that does not fit.
`status` does so for a minute after each such error (`node_misfits_total`), but cannot know before one. A page that an earlier version quarantined for its format has no shape, and so
differs from a copy that is built now, until it is released.
