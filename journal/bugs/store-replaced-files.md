# `verify` passed a node whose file of pages or of the log had been replaced

## How it showed
Found by the tester of the fix for store 6, with a `blocks` of zeros and of the same size. The node went on using the file that it had open,
and would have met the other at its next start. Its fixer found by reading that a segment of the log had the same fault.

## Cause
The check compared the sizes of `blocks`, and only the names of the segments.

## Fix
An open file says whether its path still leads to it, by device and inode (`io::File::has_its_name`). Both checks ask that.
The manifests and the control file were already read by name.

## Tests
`Verify.NamesAFileOfPagesOrOfTheLogThatWasReplacedByAnotherOfItsSize`, and `test/storage/test_files_out_of_reach.py` for real files.

## Cost
Two system calls for each segment, in `verify` and in the daily check.
