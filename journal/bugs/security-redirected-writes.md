# A memory node that was taken over steered a write or a drop to another table's page

## How it showed

It was a known issue at `3e16284`.
A forged root pointed to a leaf of another table. An INSERT went there, was acknowledged and lost, and the stores quarantined
the page. `DROP TABLE` needed only the pointer, and freed the page. A forged map could have given out a page that was in use,
wide fences could swallow a neighbour's keys, and a forged leaf of a large transaction erased rows of the base when it was folded.

## Cause

Every copy was believed about its pointers and its place. A first fix knew the ids of the pages with users and orders, and
guarded those in the drop, the merge and the allocator. That could not be done for all trees.

## Fix

A memory node is believed about the rows of a leaf, and nothing else (`pool/misses/screen.h`). Inner nodes, roots and the
allocator's pages must match a digest that the primary made as they left its cache. So must all pages of guarded trees, which now
include the layers that will be folded. A leaf must have the place that its resident parent gives it. What cannot be proved is
read from storage. Thus every resident page has its true shape, and the trees' code needs no guards against memory nodes. The
list of ids is gone.

Checking leaves as the trees reach them was rejected: hints, pins and retries are three more ways to a leaf, and each would
have needed the check. A change to a forged row still does not apply on the stores, which quarantine that leaf alone. Only
reading every leaf from storage before changing it would prevent that.

## Tests

`src/txn/forgeries_test.cc` has a node that forges at random beside splits, merges, drops and takeovers, and demands right
answers. `test_it_cannot_steer_a_*` in `test/security/` are the first cases.

## Cost

A new primary reads each inner node, root and map from storage once, and so does the fold that it inherits. A leaf whose ancestors
have left the cache comes from storage. `remote_copies_unproven_total` counts both. Each fetched leaf takes one more descent, and a
whole one a pass over its keys. Each page with a digest is hashed when it comes, and when it leaves changed, and it never comes
as a slice. No format changes.
