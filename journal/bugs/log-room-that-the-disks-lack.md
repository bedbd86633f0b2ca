# Commits were given room that the keepers' disks lacked, and full disks deposed the primary every second

## How it showed

Found by the simulation, with disks that fill and stay full. A commit that was larger than the segments which the keepers had ready
ended in `08007`, and readers of its rows waited for as long as the disks were full. Each keeper waited a second for a segment, and
heard no heartbeat meanwhile. So the lease ran out and the standby took over. The keepers then forgot that their disks were full, the
new primary finished the same large commit, and it all began again.

It takes more log in flight than two segments hold. That is an eighth of `--log-limit`, and 32 MiB at most.

## Cause

A keeper reported the room below its limit, and learnt that its disk was full only when it made the next segment. By then the
log that needed it had its place, and could neither be refused nor become durable.

## Fix

M6 in `admission.h`. A keeper also reports how far its files reach, and the writer grants no byte beyond where those of a majority do.
A commit that needs more waits, the next heartbeat asks for it, and the keepers either make the segments or say that their disks are full.

A keeper that is far behind is taken to have files for all its room. At first there was no such bound, and the simulation found that one which a
full disk had left behind then made up the majority.

## Tests

`Rejoin.RoomThatADiskTurnsOutToLackIsGivenToNoCommit`, `Rejoin.AKeeperThatAFullDiskHasLeftBehindHasNoFilesToOffer`, and L4 of `cluster_simulation`.

## Cost

Report and Append each have one more field, so the channels are of format 4, and all nodes must be upgraded together. A commit that needs more than the two segments
that are ready waits up to 50 ms longer.
