# A build took minutes to follow a large commit whose rows were locked amid its fold

## How it showed

Found by a run of `test/chaos`. With the workloads `stocktaking`, `savings` and `migrations` (seed 12010), a check on a table of 300,000 rows had not been added
after 60 s, and the COMMIT of a bulk writer was held for 56 s of those. Alone it takes one second. Other tries were cancelled after 240 s,
or failed with `72000` after 155 s. 8dac77e has the bug too.

## Cause

Whoever locks a row that is still in an overlay moves it into the base, which is an edit of the overlay's leaf. For each edited row,
`StepReader::look_into_overlays` reads the overlay as it was at both ends of the step. If other tables write enough log meanwhile,
going back reads the file of history. A profile had 57% of the primary's samples there. Two things made it quadratic:

- Each lookup walked all the edits of its leaf anew.
- The emptied leaves were merged into one, whose history was then the moves of all rows.

## Fix

Each end of a step has a `PastRows`, through which it reads overlays, the base and the chunks of long values. That alone was enough for
300,000 rows, but 1.5 million took 36 s in one run and over 90 s in another, since every step still walked the merged history.

So moves no longer cause merges (OF5). An overlay is freed whole when its fold ends, and merging gained little. This serves every reader of
an overlay's past, and 1.5 million rows then took 14 and 15 s, 10 of which were the locker's. All of that was on a busy machine. A fold that
loses a batch now goes on from that batch's first row, so that it does not pass the same empty leaves again.

## Tests

`Folding.ABuildFollowsRowsThatLeaveTheOverlayWithAFewReadsForEach` counts the reads of the history for each row: 11, or 79 if leaves are
merged, or 557 without `PastRows`. `test/schema_changes/test_build_behind_a_fold.py` has real processes. The short form of `test/chaos`
runs `migrations` and `stocktaking` together again.

## Cost

Until the fold ends, a scan of the moved keys passes the overlay's empty leaves, and those keep their room in the memory nodes. Where that
room was short, locking 20,000 rows of 9 KB took 28 s in place of 11, while the build beside it took 31 s in place of over 90.

A part of a step may have two caches where it had one. Both
count as memory that can spill.
