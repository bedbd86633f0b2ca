# After a full temporary disk, the feed sent bytes that had been rolled back

## How it showed

Found by two independent tests, of the core and of the feed. The primary's disk was full for a moment while a transaction spilled its captured changes. It rolled back to a savepoint, wrote on and committed.
The consumer got the row that was rolled back, or `XX001`.

## Cause

An append to a temporary file takes several writes, so one that fails can leave a part. `CapturedChanges` counted offsets itself, and read its later pieces from the wrong place.
`SpillFile` did the same, which a function would meet if it caught the failure of a RETURN NEXT.

## Fix

An append returns its offset, and nobody counts. A `SpillFile` forgets a run that has failed, and a `TupleStore` the row that it could not take.

The first attempt refused all appends behind a torn one. That was safe, but the transaction could not go on once the disk had room.

## Tests

`TemporaryFiles.AnAppendIsFoundBehindHalfOfAnother` and `ARunHasNothingOfOneThatFailed`.

## Cost

None.
