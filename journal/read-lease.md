# A lease for reads

**In short.** A primary may answer without asking anyone for as long as it holds a lease from a majority of the keepers.
The lease was 1 s at first and is now 0.4 s. It is the one place where a right answer depends on clocks.

## Problem

A primary that has been replaced finds out when it next tries to commit, because the keepers refuse it. A read commits
nothing. So a primary that wakes from a freeze could go on serving the past, and R6 forbids that.

## Options

The design allowed either of the first two. Only the lease was ever built (it is in the log's first commit, `e3f0627`),
so the comparison is reasoning, not measurement.

| Option | |
|---|---|
| Ask a majority of the keepers after each read has arrived | Needs no clock. But every read-only answer, a fifth of the main job, would wait a round trip to storage |
| **A lease from the keepers, checked after the read** | Chosen. An answer costs one look at the clock. It assumes that clocks' rates differ by less than a tenth, and a successor has to wait the lease out |
| A lease in etcd | Safety would then rest on etcd, and reads would stop while it is down |

## Choices inside it

These were reasoned about too. Each has a test in `src/log/writer/writer_test.cc` (`Lease.*`).

- **A keeper promises a new epoch at once, and the successor waits for the lease.** If keepers refused to vote during a
  lease, a primary that is alive but useless could never be deposed.
- **A keeper that starts assumes that it has just granted a lease.** So a lease needs no write to disk.
- **A lease outlives its connection.** Ending it with the connection would make a crash cost 0.15 s. But a reset can
  come from a firewall, and the writer may not hear of it.
- **A writer that stops cleanly hands its lease back**, which is why a planned switchover does not wait for it.

## What changed, and what checked it

At first the lease also served to tell that a writer was gone, and so it could not be short. Separating the two
(`461a719`) took it from 1 s to 0.4 s; [election-and-failover.md](election-and-failover.md#from-18-s-to-045-s) has the
figures.

A successor that does not wait out the lease is one of the planted bugs, and [the simulation](checking-the-log.md) finds
it as a stale read.
