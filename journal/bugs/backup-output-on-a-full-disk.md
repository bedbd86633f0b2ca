# A command died of its own progress line

## How it showed

An independent test of backups found it. With its output on a full disk, `expire-backups` aborted before it had removed anything.

## Cause

`fmt::print` throws if it cannot write.

## Fix

Lines of progress and the last complaint are written by a call that only fails.

## Tests

`test_a_command_outlives_output_that_cannot_be_written`.

## Cost

None.
