# A power cut after a second restore needed the operator

## How it showed
Found by [an independent test of elections](log-six-finds-in-elections.md). A database node led the first restore in epoch 2, and was down during the second, whose primary took epoch 2 as well.
After a power cut that node called the sound keepers old copies. 0.3.0 healed.

## Cause
The first candidate of a log asked nobody, so its epoch was not above all that are remembered, as RL3 needs.

## Fix
It asks etcd and the other database nodes, like any candidate among restarted keepers. Their answers raise its epoch, and forbid nothing.

That failed if etcd was wiped, and the node that had led last was down. So the first writer also retires the keepers' ids in all that it is told (RL4).
What anybody remembers of those keepers then forbids nothing, whatever its epoch. It is the keepers who say so, and copies of the first restore cannot, so they stay forbidden.

An independent test found that the second log then stayed immune, even after the operator had gone back to the first. So that return retires the second log's keepers in turn,
and a record that has retired the keepers forbids again (`Election.ALogThatTheOperatorHasLeft*`). This takes somebody who remembers the second log at the return.
It also found that a return with one empty disk never ended, since the other two lost their votes as retired. With the word they now keep them.

Rejected: letting a point of another `Lineage::history` forbid nothing, since those copies would pass, and ordering histories by the wall clock.

## Tests
`test_a_power_cut_after_a_second_restore_heals`, `Election.TheFirstWriterOfARestoredLog*` and `Election.ALaterEpochOfALogThatWasRestoredOver*`.

## Cost, and what remains
The first start of a cluster waits for one heartbeat and those answers.
If etcd and all running database nodes were new at the second restore, and a node of the first returns only after a power cut, it forbids.
That cannot be told from copies that were put back beside it. Empty that node's directory.
