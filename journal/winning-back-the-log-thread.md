# Winning back what the log's own thread cost

**In short.** Giving the log's writer [a thread of its own](interrupts.md), and counting every block of the heap, made the
main job about 4% slower than at `790d261`. The program is now optimised as a whole when it is linked, and that thread's
core comes out of the memory nodes' share. Flat out it is no slower than before.

## Problem

All runs alternate the two versions on an otherwise idle virtual machine with 32 EPYC cores. Rates are flat out, in
thousands a second, with the `uniform` mix. A star marks a run in which the host took over 100 s of CPU time away.

| Standard rig, 15 s | First | Second | Third |
|---|---|---|---|
| `790d261` | 221 | 215 | 162* |
| `c686f00` | 194 | 175* | 210 |

A profile with two workers showed no dearer function. The new thread had 14% of the samples, and the kernel's task switch
had grown most. On the rig, that thread also took one of the twelve cores that storage nodes and clients had shared.

## Options

| Scale 1024, 8 s | First | Second | Third |
|---|---|---|---|
| `790d261`, two runs each time | 203, 188 | 219, 213 | 227, 218 |
| Link-time optimisation (ThinLTO) | 219 | 229 | 221 |
| The same, with 11 workers instead of 12 | 224 | 214 | 213 |
| The same, with 12 workers, and 6 cores instead of 8 for the memory nodes (kept) | 237 | 233 | 211 |

The last choice is hardly outside the noise. The objects hold both bitcode and machine code, so only `spillway` pays for the
slow link, about 100 s of CPU time, and the test programs do not. Our first try changed nothing: clang did not recognise
`lld-19` as lld, and so did not tell it to use the bitcode.

## Result

| Standard rig, 15 s | First | Second | Third |
|---|---|---|---|
| `790d261`, flat out | 214 | 199 | 213 |
| `7e41666`, flat out | 240 | 235 | 216 |
| `790d261`, p99 at 120,000 a second, ms | 7.5 | 5.3 | 5.6 |
| `7e41666`, p99 at 120,000 a second, ms | 4.3 | 5.0 | **104.8** |

The third run met a stall of 136 ms whose cause we did not find. At the fixed rate the primary uses 8% more CPU time than
before, which includes the spinning of one more thread. The peak within 10 ms was not measured.
