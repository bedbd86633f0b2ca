# `status` said Healthy while a flapping link stopped payments

## How it showed

Found by the tester of the core. The primary's links to the keepers were cut for 0.75 s of every 0.85. Commits stood still for 10.7 s of 12, and `status`
said Healthy 13 times of 13.

## Cause

All that `status` knew of the keepers took a second or more of unbroken silence. Nothing told it of the lease.

## Fix

The writer counts the heartbeats at which it has no lease, as `spillway_rounds_without_lease_total`. If they make up a second of the last five, the primary
reports that as its trouble.

## Tests

`Health.APrimaryWhoseLinksFlapIsNamed`.

## Cost

After the lease was out for a second, Healthy comes up to 5 s later.
