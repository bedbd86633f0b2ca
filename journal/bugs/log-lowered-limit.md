# A takeover that a lowered `--log-limit` held up did not say so

## How it showed

Found by the tester of the log. Three keepers with 512 MiB were killed under a bulk load, and started with 16 MiB. In three runs of five no primary was
elected. Each takeover said only that the keepers had restarted and were catching up. With the old limit all came back.

## Cause

The durable position in a keeper's control file is up to a second or eight segments old, and no log beyond it can be freed. If the rest does not fit the new
limit, there is no room for the new writer's marker, without which the durable position never moves.

## Fix

Only the message is mended: a takeover that fails names each keeper that lacks room, by how much, and the flag to raise.

## What remains

The keepers still elect nobody until the limit is raised. A keeper cannot refuse to start, since the same state does no harm where the others have room.
To let the inherited log exceed the limit, a keeper that must first fetch it would have to tell this case from that of a small keeper that should skip it.
We did not try that change to the protocol.

## Tests

In `src/log/keeper/lag_test.cc`: `ATakeoverThatALimitHoldsUpNamesItAndSucceedsOnceItIsRaised`, and the expected failure `KeepersThatReturnWithALowerLimitElectAWriter`.

## Cost

None.
