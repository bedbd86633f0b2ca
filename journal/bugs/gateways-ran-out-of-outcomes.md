# After 512 starts of gateways within ten minutes, no new gateway served anybody

## How it showed

An independent test of the core started and stopped gateways with 32 links each. After 512 starts the only running gateway found no primary for 520 s.

## Cause

The primary keeps the outcomes of 16,384 links for ten minutes, and refused any further link. Each start of a gateway has a new id, so nearly all of those could never come back.

## Fix

A new link takes the place of the one that has been gone longest, if that is 5 s at least. If all are in use, it is served without outcomes, as when the log is full.
A word of farewell from a gateway that stops would not have helped against one that crashes again and again.

## Tests

`KeptOutcomes.ANewTrunkTakesThePlaceOfOneThatIsGoneOrGoesWithoutRows`.

## Cost

At that limit, a gateway that comes back within ten minutes may find its outcomes gone. Its clients are then closed, with `08007` if they had a request in flight.
