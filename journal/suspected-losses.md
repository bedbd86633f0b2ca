# Two suspected losses that did not repeat

Two old observations could have been lost data. An independent test of the operator's tools tried to reproduce both on the unchanged programs of 0.3.0.
It did not, which does not prove that nothing was lost.

## The audit that failed (known-71)

One benchmark with twelve storage nodes [failed its audit](repair.md#one-audit-that-failed), and its logs were lost.

Each of 101 runs had 12 storage nodes, 150,000 wallets and the yardstick's payments at 1,500 a second. Each ended with the yardstick's audit, a second audit with cold
caches, and `verify`. None showed the failure. They posted 1,127,046 payments beside these faults:

| Fault | Times |
|---|---|
| A store is wiped | 146 |
| A store is killed | 43 |
| The primary is killed | 42 |
| A memory node is killed | 38 |
| All nodes freeze for 1.5 to 6 s | 34 |

That data fills only a few shards, far fewer than in the run that failed.

## The missing wallets (known-72)

Two clusters once lacked wallets after a load whose result had been discarded.

None did after 346 loads by 4 to 15 parallel COPYs: those 101, and 245 of 100,000 wallets. 132 had a fault during the load. In 81 of them a COPY failed and was repeated, so a load
whose result is discarded would lack wallets. No COPY failed without a fault.

## What else was seen

- **Two segfaults of database nodes** are in the kernel's log from the time of those tests. The faulting addresses, 0x33d6180622b0 and 0x337c705d3040, both look like heap pointers whose byte 5 became 0x33.
  Some of the tests flip a bit in a primary's memory, and their first version wrote that very byte, at offset 13 of a text, without checking that the text was still there.
  So the crashes are most likely its doing. That is an inference. The test's own report had put neither down to itself.
- **One row was once wrong or missing** just after such a flip, and right again once the caches were gone. With a flip that pauses the primary and checks first, 47,000 further commits showed nothing. The cause is not proven.
- **`verify` once ended with no output**, just after a repair. Its exit code was not kept. It did not repeat in 1,082 runs beside failovers.
