# Two requests that raced could be granted log for which no keeper had a file

## How it showed

Found by a developer, by reading, as a hole in [the fix for room that the disks lack](log-room-that-the-disks-lack.md). Four threads then showed it within 70 ms.

## Cause

A request that seemed too large for the log's limit was tried against that limit alone. If another gave bytes back in between, it fitted.

## Fix

Every attempt is also bounded by the files (M6).

## Tests

`Admission.RequestsThatRaceAreGrantedNothingBeyondTheFiles`.

## Cost

None.
