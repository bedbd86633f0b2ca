# One DELETE deposed the primary, or stopped the log for good, on a slow link

## How it showed

At 300 Mbit/s the standby took over during each attempt to commit a group of 15 MiB. At 100 Mbit/s the group never arrived.

## Cause

A group was one message. A keeper heard nothing until it was whole, and the writer dropped a link after 2 s without a report.

## Fix

A group of more than 1 MiB is sent in pieces of 256 KiB, each of which is a heartbeat and is answered (L4). The keeper
puts them together, so its log still holds only whole groups.

## Tests

`test/log/test_large_group_on_a_slow_link.py`, `Failover.ALargeGroupOnASlowLinkArrivesAndLetsNoStandbyIn`, and
`Failover.AGroupThatTravelsInPiecesSurvivesBrokenConnections`.

## Cost

Such a group is copied once more on each side; that was not measured. Append has a new field.
The rounds of the lease still queued behind the pieces, which was [mended later](log-reads-on-a-slow-link.md).
