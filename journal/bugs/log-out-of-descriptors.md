# A keeper halted when it ran out of descriptors

## How it showed

It was found by reading, and then shown in the simulation: all three keepers halted at the next segment.

## Cause

To sync a directory it must be opened, and a failure to open it counted as a failed sync. And a server took 4,096
connections whatever the limit on descriptors was, so strangers could use them all up.

## Fix

The keeper waits for a descriptor. A channel server takes no more connections than half the limit. Nor is a control
file taken for damaged because there is no descriptor to open it again, after which no promise could be saved.

The primary had three siblings, which showed under a limit of 512. Strangers at the port for clients, one read-only user's
connections, and that user's temporary files each took the last descriptor. The administrator could then not log in, nor could
the node have reached a keeper again. Now the sockets of clients leave a reserve, `max-connections` is lowered to fit, and
temporary files have shares of an eighth of the limit (TS3).

We also lowered the limit of running nodes to nothing, one kind at a time, for 12 s or more. None died. Keepers had writes
refused as if their disks were full, and memory nodes served on. Database nodes could not connect again to nodes that had been
restarted. Afterwards the cluster became healthy by itself, and `verify` passed.

## Tests

`Rejoin.KeepersThatRunOutOfDescriptorsWaitForOne`, `ControlFile.IsNotTakenForDamagedForWantOfADescriptor`, and
`ChannelServer.LeavesHalfOfFewDescriptorsToTheRestOfTheNode`. For the primary, `test/security/test_descriptors.py`.

## Cost

With a limit below 8,192, a node takes fewer connections from other nodes.
With one below 15,000, a primary takes fewer than 10,000 clients: 2,464 under a limit of 4,096.
