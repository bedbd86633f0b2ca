# The primary sent stray bytes of its heap to memory nodes

## How it showed

After `ALTER USER ... PASSWORD` in a long script, most such passwords were in a memory node's RAM, in clear. Seeds of the
simulation with a lying memory node did not replay exactly, since its lies depended on those bytes.

## Cause

A page from storage was unpacked into a buffer that nobody had cleared. Unpacking leaves the gap between the slots and the
entries as it was, and an eviction sends all 16 KiB. A frame that is used again has the same flaw: the gap of a page that is
formatted or compacted in it holds rows of other pages, which belong on other memory nodes.

## Fix

`Page::seal` clears the gap (G6 in `page/page.h`). Every page is sealed before it leaves a process whole, so this covers the
heap, the frames and a memory node's own slots.

## Tests

`PageTest.ASealedPageHoldsNothingOfWhatWasInItsMemoryBefore` and `test/security/test_heap_reaches_memory_nodes.py`.

To look for other such bytes, we once ran 120 seeds of the cluster's simulation with two fillings of the heap (`MALLOC_PERTURB_`), and
compared the checksums of all 3.1 million writes to sockets and disks. None differed. Without the fix, 2 of 8 seeds did.

## Cost

Sending a whole page clears its gap, and a memory node then renews the checksums of those blocks. Slices are not affected.
