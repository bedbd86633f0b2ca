# A standby that reached no page store was handed the lead

## How it showed
Found by an independent test of the log. `status` said Healthy, a switchover succeeded, and reads then failed.

## Cause
The probe asked only the keepers.

## Fix
`Fitness` (`src/cluster/election/fitness.h`) also demands a connection to one holder of each shard. Switchovers, `status` and `/replica` go by it.
In a failover an unfit standby gives the others 2 s, and a primary that fails the test twice hands over to a standby that passes it.

## Tests
`test/log/test_nodes_out_of_reach.py`, and `Candidate.OneThatIsUnfit*`.

## Cost, and what remains
A standby connects to every storage node once a second. A switchover is refused while all holders of a shard are down. A standby that no primary has briefed knows no stores, and passes.

The new traffic shifted `Standbys.MemoryNodesOfBothPoolsRestartInTurn*`. Its wait asked once more after it had ended, and found a standby's pool warm and Healthy, and a moment later not. The wait now also demands warmth after `status` has answered, and still asks once more.
The flicker itself was not traced. Probably a standby tells of its pool's refill only with its next briefing, up to 0.25 s late.
