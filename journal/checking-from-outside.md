# Checking the running cluster from outside

**In short.** The chaos suite (`test/chaos/`) breaks a real cluster under load, records all that its clients send and
get back, and checks that record against the promises. It shares no code with the engine. This entry has its design;
[bugs-found-by-faults.md](bugs-found-by-faults.md) has what it found.

## Problem

[The simulation](checking-the-log.md) runs the log and the page stores under seeded faults, but not the SQL server, the
election, the commands, real sockets or a real kernel. And a check that looks inside a node shares the assumptions of
whoever wrote that node. The promises are made to clients, so they have to be checked in what clients see.

## Choices

The recording clients append unique values to lists in the database and read those lists back. The order of the values
in a list then shows the order of the transactions, and a cycle in that order is a wrong answer. The idea is that of
Elle, the checker of the Jepsen tests. The choices below were made by reasoning.

- **Final lists, not Elle's inference.** Elle must work out the order of versions from reads alone. We can read
  everything at the end, which settles every unknown outcome and leaves one graph to search.
- **Reads of failed transactions count.** R5 says that nobody is shown what may vanish, so each is checked as a
  read-only transaction.
- **Clients that stay.** A client that reconnects promptly never asks a deposed primary anything. Sixteen of the thirty
  idle for up to 4 s and wait 40 s for an answer, so that their question lies in a frozen primary's socket when it
  wakes.
- **A network namespace for each node.** On one loopback every outgoing connection comes from 127.0.0.1, so a firewall
  rule cannot tell which link it cuts. The price is a routed hop, which the measured waits include.
- **A slow link is a rate limit with a queue**, since the test machine's kernel cannot delay packets. Real delay and
  jitter were tried on separate machines.

The suite is itself checked with planted bugs (`test/chaos/planted_bugs/`), each of which it must find.

## What the power cuts do not show

Power was cut in two ways: on one machine by shutting down the file system, and on separate virtual machines by their
own power loss. Both drop unsynced file data and metadata, but keep direct writes that have finished. The log and the
pages are written directly. So a missing sync of those would pass here; only the simulated disk, which loses and tears
such writes, finds it (`test/simulation/planted_bugs/log-not-synced.patch`).
