# A keeper whose disk hung counted as room, and kept a standby away

## How it showed

Found by the simulation, with two faults that last. One keeper's disk hung, and then

- the primary was cut off from a second keeper. Nothing committed for as long as that lasted, although the standby reached two good ones; or
- a second keeper's disk filled. Commits went on to the third alone and ended in `08007`, as in [log 4](log-04-dead-keeper-counted-as-room.md).

## Cause

Such a keeper goes on answering and granting leases, so that reads go on. The writer took those answers for a sign that it takes log.

## Fix

A keeper that has waited a second for a sync, or for a segment that is needed, says so in its reports and ballots. Its room then does not count.
Nor do its answers, when a writer decides that it should give way, or a standby that it would be better off. So a primary beside one
hung and one dead keeper stays, and answers reads.

## Tests

`Rejoin.TheRoomOfAKeeperWhoseDiskHangsDoesNotCount`, `Lease.AWriterWhoseMajorityHasAHungDiskGivesWayOnlyToOneThatIsBetterOff`, and L4 of
`cluster_simulation`.

## Cost

A report has one more kind of shortage.
