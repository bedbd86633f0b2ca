# A forged row made the primary hand out its heap, and a forged pointer crashed it

## How it showed

A memory node's row of 12 bytes claimed a text of 16 KiB, and the client got that much of the heap. An inner node whose
child was 2^40 failed a CHECK in one primary after the other.

## Cause

A copy's layout was checked, but nothing that its entries said.

## Fix

The children of an inner node are checked when a copy arrives, and one without its first entry is asked of storage.
Walks down a tree demand that the level falls. `RowReader` and `skip_key` check every size, the offsets in an array and
the form of a numeric, and fail with `XX001`. A value without a tag counts as erased.

Whole pages have not been fuzzed through the tree's writers. A forged page of the allocator still fails a CHECK, and the
README lists that. Eight forgeries of fences, keys, children and roots were tried for a statement that retries for ever, and
none has made one since a descent fails when it goes wrong twice.

## Tests

`RowFormat.NoValueOfAForgedRowPointsOutsideIt`, and `test/security/test_memory_node_forgeries.py`.

## Cost

A comparison for each field that is read, and a pass over each array and long numeric. It was not measured.

## Later: redirected writes

A forged root of a table pointed to a leaf of users, and a forged copy of that leaf named the table. An INSERT went there,
and the stores quarantined the page. `DROP TABLE` needed only the pointer, and freed the page. The screen went by the tree
that a copy named. Learning ids as inner nodes arrive from storage stopped the INSERT, but not the DROP.

Now the pool knows the id of every page of a guarded tree. A new primary reads those trees' inner nodes, a split adds an
id, and freeing removes it. Such a page comes only from storage, is not freed with another tree, and is not given out
whatever a map says. A merge checks that its pages name its tree. The leaves below an inner node that is damaged when the
primary opens stay unknown until the next one does.

`test_it_cannot_steer_a_write_to_a_page_of_users` has the INSERT and the DROP. The checks in the merge and in the allocator
have no forgery of their own as a test. A table with such a pointer keeps its pages when it is dropped, and the log says why.

It costs one atomic load for each copy, split and freed page, and those few reads from storage at a takeover. Neither was measured.

Pages of other tables are not protected, and the README lists that: the primary cannot keep the ids of all trees. It would
take a map that names each page's tree and comes from storage, which is a new format.

The allocator's pages are still taken from memory nodes. Asking storage for them by id made their test pass, but was not
kept: a split would wait for storage whenever its map had left the cache, and a list of the trees for every map. Nor would it
end all such crashes, since a forged pointer to a free page also fails a CHECK when its tree is destroyed.
