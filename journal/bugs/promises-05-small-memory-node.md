# A small memory node passed its bound, and with TLS strangers took 240 MiB of any node

## How it showed

The first was a known issue at `3e16284`, from the check of the promises. The second was found by its fixer.
A memory node of 24 MiB, which may have 58.4, had 59 under faults and 64 with 4,000 silent connections. With TLS between the
nodes, 3,000 unfinished handshakes added 237 MiB to a memory node, a database node and a storage node alike.

## Cause

A channel server took 4,096 strangers, whatever they held. By reading, three more things add up under faults. The connection of
each primary that froze or was cut off kept megabytes of buffers for a minute. Each source of a refill got up to 256 KiB to
read ahead. And the allocator kept what had been freed.

## Fix

Unfinished handshakes have a share of memory, and beyond it the oldest makes way. A memory node keeps the connections of the
last two primaries only, and gives freed memory back at once. No channel reads further ahead than twice its largest message.

## Tests

In `test/security/test_strangers_take_memory.py`, `test_a_small_memory_node_stays_within_its_bound` and
`test_unfinished_tls_handshakes_at_the_port_for_nodes_take_little`; and `MemoryNode.KeepsNoBuffersForPrimariesThatFrozeLongBefore`.
The long run that reached 59 MiB was not repeated.

## Cost

A flood can push out an honest caller's handshake sooner: at a database node, when 512 others arrive during it, or 64 with TLS.
That [blocked switchovers](security-strangers-push-out-handshakes.md), and was mended. Transfers of pages read 64 KiB at a time instead of 256; that was not measured.
