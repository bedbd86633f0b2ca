# A writer with one snapshot walks a leaf's history for each row

It cost time, and no answer was wrong.

## How it showed

On `0587386e`, seed 1087 of the cluster's simulation failed: with all memory nodes down, a payment had waited 5 s for a row lock. The seed passes on
later commits, but nothing in them addressed the cause. Any change to the engine gives a seed another schedule.

## The cause

The holder was a transaction above READ COMMITTED that had locked many accounts, and was now writing them. Each write took up to 0.1 s.
Its stacks showed that nearly all its waits were for the file of spilled history, below `Writer::has_changed_since_snapshot`.

The row's leaf had changed since the snapshot, so the writer followed the leaf's records back to it, with one read of the disk for each. A fold had also been
under way at the snapshot, so `was_only_folded` followed them twice more. It did all this for each row, although it had checked the same rows when it locked them.

Our first guess was the new pacing of bulk work in a congested log. But the count of bulk waits stood still throughout.

`ChangedKeys` and `PastRows` exist to prevent this. But they learned a leaf only after a single walk had passed 256 edits, which is the price of a walk in memory.

## Fix

If the snapshot is older than the log in memory, both learn a leaf at its third walk, however short that is (`repeated_walks.h`). `PastRows` keeps such leaves apart, in 4 MiB (PR3).
`was_only_folded` asks the two caches about the overlay too. Every row is still checked, and edits that came after a leaf was learned are still walked.

| Option | Judgement |
|---|---|
| Keep the verdict with the row's lock | It saves only the second of two checks, and must survive savepoints and spills. Not built |
| Lower the threshold for all readers | Reports beside payments would copy leaves whose walk in memory is cheaper. Not built |
| Learn sooner only if the history is on disk | Chosen |

A writer that comes to its rows in random order, over more than some hundreds of leaves, still walks once for each row. It also fetches a leaf for each.

## Tests

`OldBulkWriter.*` in `src/txn/reads/reader_test.cc` locks and writes 6,000 rows while others change some, and checks each verdict. It took 404,877 reads of the disk before, and must now take under 6,000.

## Cost

Up to 4 MiB for each old snapshot, if the memory budget has room.
