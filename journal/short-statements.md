# What is left to gain in a short statement?

In pgledger, 12% of a call's samples were one instruction of `mi_heap_malloc`, the load of the next free block. mimalloc goes through all of a page
before it uses a freed block again, so a statement's short-lived blocks were never in the processor's cache. `src/base/recent_blocks.h` mends that.
