# A busy machine moved the lead between two nodes that shared it

## How it showed

Found by reading the rule, after new clusters had changed their primary in `make test` [while they were starved](tests-nodes-starved-in-a-shared-session.md). A test on real nodes then showed it.

## Cause

A primary that crawls hands over to a standby that gets three times its share of the processor. That comparison was unfair in two ways.

- The primary's figure was from one second, and the standby's from the next. On a machine or host that both share, one second can be several times as good as another.
- The primary's figure could be that of its slowest worker, while the standby's was the mean of all.

A handover to a standby that is just as starved gains nothing, and ends the sessions of direct clients.

## Fix

The primary stands trial again in the same second as the standby (HG3), and means are compared with means, and slowest workers with slowest workers.

## Tests

`test_it_stays_if_both_are_slow_and_fast_at_the_same_times` in `test/operations/test_slow_machines.py`, and `Grounds.AStarvedWorkerIsComparedWithTheStandbysSlowest`.

## Cost

A primary that crawls keeps its workers awake for one more second in each round. A handover takes no longer, since the two trials run side by side.
