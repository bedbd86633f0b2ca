# Captured changes could lose their place in a temporary file

## How it showed

A lead from reading, in an independent test that recorded clients under faults. It was reproduced on a simulated disk only.

## Cause

An append to a temporary file takes several writes. If the disk fills between them, the file has grown by a part. `CapturedChanges` outlives a rollback to a savepoint
and counts offsets itself, so it would read its later pieces from the wrong place, and store those in the feed.

## Fix

A `TemporaryFile` takes no more after an append that has failed half way. What it held before can still be read, so the transaction can commit if it need not spill again.

## Tests

`TemporaryFiles.NothingIsAppendedBehindHalfOfAnAppend`.

## Cost

That transaction cannot capture further large changes, even if the disk has room again.
