# A power cut after a second restore needed the operator

## How it showed
Found by [an independent test of elections](log-six-finds-in-elections.md). A database node led the first restore in epoch 2, and was down during the second, whose primary took epoch 2 as well.
After a power cut that node called the sound keepers old copies. 0.3.0 healed.

## Cause
The first candidate of a log asked nobody, so its epoch was not above all that are remembered, as RL3 needs.

## Fix
It asks etcd and the other database nodes, like any candidate among restarted keepers. Their answers raise its epoch, and forbid nothing.

## Tests
`test_a_power_cut_after_a_second_restore_heals`, and `Election.TheFirstWriterOfARestoredLog*`.

## Cost, and what remains
The first start of a cluster waits for one heartbeat and those answers.
If etcd is down or wiped at the second restore, and the node that led last is down too, nobody can tell the epoch. That case is an expected failure.
Not tried: letting a point of another `Lineage::history` forbid nothing. Copies of the first restore would then pass unnoticed.
By reasoning, the two cases mirror each other: one node remembers the log that the keepers have, and another remembers the other restore. Only a record that permits could tell which came later.

## Tried, and undone
The first writer retired the keepers' ids of every earlier log that it was told of, and a record of those forbade nothing. That healed the case.
But an independent test found that the second log then stayed immune, even after the operator had gone back to the first and committed there.
Retiring the second log's keepers in turn helps only if somebody remembers it at that return. A loss is worse than a wait for the operator.
`Election.ALogThatTheOperatorHasLeftForTheEarlierOneElectsNobody` guards against that.
