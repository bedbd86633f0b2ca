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
