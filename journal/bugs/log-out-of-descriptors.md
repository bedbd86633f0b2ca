# A keeper halted when it ran out of descriptors

## How it showed

It was found by reading, and then shown in the simulation: all three keepers halted at the next segment.

## Cause

To sync a directory it must be opened, and a failure to open it counted as a failed sync. And a server took 4,096
connections whatever the limit on descriptors was, so strangers could use them all up.

## Fix

The keeper waits for a descriptor. A channel server takes no more connections than half the limit. Nor is a control
file taken for damaged because there is no descriptor to open it again, after which no promise could be saved.

## Tests

`Rejoin.KeepersThatRunOutOfDescriptorsWaitForOne`, `ControlFile.IsNotTakenForDamagedForWantOfADescriptor`, and
`ChannelServer.LeavesHalfOfFewDescriptorsToTheRestOfTheNode`.

## Cost

With a limit below 8,192, a node takes fewer connections from other nodes.
