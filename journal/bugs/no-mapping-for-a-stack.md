# Clients could end a gateway whose limit was raised

## How it showed
Found by reading, and then shown by an independent test. With a limit of 18,488, 13,700 clients that did not read and 5,780 silent callers made the gateway abort in `map_stack`.

## Cause
A stack and its guard were two mappings, a client whose socket is full has two tasks, and the kernel allows a process 65,530 mappings.

## Fix
From Linux 6.13 on the guard lies in the page table, so a stack is one mapping at most. On every kernel, gateways and database nodes take no more sockets than `most_clients_with_stacks()`, and say so at the start, as they do for descriptors.

## Test
`Stack.TheKernelCarriesTwoForEachClientThatAServerMayTake`, and `StackDeathTest.AnOverflowCrashesAtOnce` for the guard.

## Cost
A limit above about 23,000, or 11,000 on an older kernel, needs a higher `vm.max_map_count`.

Tests that read a node's memory met the guards as pages that give `EIO`, in mappings that had grown together. They now go on behind a guard, most of them by `harness/process_memory.py`. Their assertions are the same.
