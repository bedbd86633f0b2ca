# Losing two stores at once

## The problem

With many stores, almost any two share a shard. When both are down, that shard has no majority, the checkpoint stands
(R9), and under load the log fills. The shard was meant to be copied from its third holder once the two counted as lost.
A reading of the code, and then a simulated fleet of six nodes, showed three ways in which that never happened:

- The placement that begins the copy is a record in the log, and waited for room like any commit. The room could only
  come from the checkpoint that was waiting for the placement. A first test missed this, since its commits reserved 48 KiB
  each and so left enough for a placement.
- A keeper that restarted had never heard of the two, and reported a checkpoint of zero. A keeper is admitted only when
  its checkpoint has reached the start of its log, so after a power cut no primary could start.
- A move from A B C to A B D went on waiting for two of A B D when A and B were lost.

## What was chosen

Once the pages are spread, keepers refuse commits a little before the log is full (M5). The spare room takes only
placements, and only while some shard has lost most of its holders (B5). Two other ways were considered and not built.
A reservation that the balancer holds all the time would be lost in a failover. Letting every placement use the spare
room would use it up while the flushers are merely slow.

A keeper's checkpoint is now at least the start of its log (FT4). That frees nothing more, since the writer already took
any keeper's start for a checkpoint. The planner gives up a move that has lost most of its next holders, and it replaces a lost
holder before one that is draining.

No room is kept back on a disk that is full. Nor has this been measured on separate machines.
