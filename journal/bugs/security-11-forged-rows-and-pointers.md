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

## Tests

`RowFormat.NoValueOfAForgedRowPointsOutsideIt`, and `test/security/test_memory_node_forgeries.py`.

## Cost

A comparison for each field that is read, and a pass over each array and long numeric. It was not measured.

## Later: the rest of the class

[Redirected writes](security-redirected-writes.md) ended what a memory node can do with pointers and maps. That left its rows,
and everything that a storage node sends. These were found by their fixer, with a fuzzer and by reading:

| Forged | What the primary did | Now |
|---|---|---|
| A table's record with an unknown type, a key of a missing column, or under another id | Failed a CHECK, or ended on an exception | It does not open, and says why (`sql/catalog/table_check.h`) |
| A default or check that is no expression, or does not bind | Read beyond a list, or ended on an exception | Writes fail, and so may showing it |
| The list of trees, with a root twice, or one that changes during a build | Opened, or failed a CHECK | An error |
| A text that is not UTF-8 | `reverse` and `rtrim` read before it, and `lpad` divided by zero | They stay within it |
| A key beyond its type, or a timestamp next to infinity | Let it into arithmetic that takes the range for granted | `XX001` |
| NULL for a key, a row that ends early, or a value without a tag | Failed a CHECK, or wrote before a buffer | `XX001` |
| Pages that contradict each other, or a root that is given out twice | Retried a commit for ever, or failed a CHECK | An error, at the latest after 1,000 attempts between which nothing changed |
| A map that calls the allocator's pages roots | Listed them as trees | They are left out |

Texts are not checked as they are read, which would cost a pass over each.

`src/sql/session/forgeries_test.cc` is the fuzzer. A store or a memory node forges pages, slices and rows while two clients read,
write and alter tables. `SPILLWAY_SEEDS` makes it search for longer. `src/btree/forgeries_test.cc` has a forgery for each guard of
the merge, the drop, the allocator and the commit. The others are `MalformedText.*`, `RogueStores.*`,
`RowFormat.AForgedNumber*` and `CatalogRecords.AForgedRecord*`. A value without a tag was met only in a long search, and has no
test of its own.

It costs a comparison or two for each integer of a key and each timestamp that is read. That was not measured.
No format changes.
