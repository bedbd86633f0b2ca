# What the fixes of 0.5.1 cost the main job

Several of them lie on the payment's path: the state of a lost transaction, admission by memory, and the notes that let a gateway tell the truth about a commit. The question was whether they slow it.

The two commits ran in turn, three times each, on a 32-core machine that ran nothing else. Each run loaded a fresh standard rig with one gateway, waited 10 s, and ran these loads flat out, through the `Rig` of `bench/main_job/figures`. All 18 audits passed.
The cells are transactions a second, with the p99 in milliseconds.

| Load | Commit | First | Second | Third |
|---|---|---|---|---|
| pgbench, 1,280 clients, 10 s | a50630f4 | 272,174 (9.7) | 225,254 (11.4) | 278,415 (9.6) |
| | c8e01c44 | 277,249 (9.5) | 249,433 (11.8) | 309,732 (7.6) |
| 256 connections with 16 in flight, 5 s | a50630f4 | 455,175 (16.9) | 387,695 (19.5) | 424,461 (17.9) |
| | c8e01c44 | 485,474 (15.9) | 468,777 (16.3) | 487,487 (16.0) |
| pgbench through the gateway, 8 s | a50630f4 | 178,256 (15.8) | 154,206 (17.4) | 137,084 (18.4) |
| | c8e01c44 | 186,953 (16.1) | 170,136 (16.4) | 186,729 (15.8) |

No loss shows, though runs so short cannot rule out one of a few percent. Nor is this a gain: the differences lie within the old commit's own ranges, and the host withheld more processor time from its runs (19, 64 and 46 s, against 20, 18 and 5 s).
Both were built with the compiler's profile of 0.5.0, since which some 10,000 lines have changed. `make profile` is due before the next measurement.
