# A full disk stopped a keeper whose files had been copied with holes

## How it showed

Found by an independent test of the log. A keeper was moved with `cp --sparse=always`, and ended when its new disk was full.

## Cause

Only a segment that was too short was allocated when it was opened, so a write into a hole could fail.

## Fix

A start fills the holes of all segments and spares, and removes a spare for which there is no room. A write into a hole that could not be filled [waits for room](log-full-btrfs.md).

## Tests

`test_a_full_disk_does_not_stop_a_keeper_whose_directory_was_copied_with_holes`.

## Cost

One `fallocate` for each file of the log at a start.
