# A build took minutes to follow a large commit whose rows were locked amid its fold

## How it showed

With the chaos workloads `stocktaking`, `savings` and `migrations` (seed 12010), a check on a table of 300,000 rows had not been added
after 60 s, and the COMMIT of a bulk writer was held for 56 s of those. Alone it takes one second. Other tries were cancelled after 240 s,
or failed with `72000` after 155 s. 8dac77e has the bug too.

## Cause

Whoever locks a row that is still in an overlay moves it into the base, which is an edit of the overlay's leaf. For each edited row,
`StepReader::look_into_overlays` reads the overlay as it was at both ends of the step. It has no `PastRows` for that, so each lookup walks
all the edits of that leaf. If other tables write enough log meanwhile, each walk reads the file of history. A profile had 57% of the primary's
samples there.

## Fix

None yet. The lookups need a `PastRows` for each end of the step.

## Tests

`test/schema_changes/test_build_behind_a_fold.py` is expected to fail. If its locker takes only one row, it passes in 3 s.
The short form of `test/chaos` runs `migrations` apart from `stocktaking` because of this bug, and should run them together once it is fixed.

## Cost

None known.
