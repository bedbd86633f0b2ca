# The simulation demanded steady service of a primary that had to give way

## How it showed

Found by the simulation (seed 4009038 at `22bcb8f5`): "L2: a writer was told fenced". The primary was cut off from one keeper, and the disk of another hung.
A standby that reached two sound keepers took over after 4.5 s, as A5 demands.

## Cause

The judge was wrong. L4 gives service 30 s to resume, and then allows no failure. Only reads were owed here, and the old primary still served those. So the judge
took service to have resumed before the takeover, and then objected to the takeover.

## Fix

Service has not resumed while the primary lacks a majority that a standby has. That is one demand more: the takeover must come within the 30 s, also
where only reads are owed. No limit has changed.

## Tests

`OwedService.BeginsWithATakeoverIfOnlyAStandbyHasAMajority`. The seed passes, with the same takeover.

## Cost

None.
