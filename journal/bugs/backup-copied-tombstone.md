# A copied tombstone freed the log of an absent copy

## How it showed

An independent test of backups found it. A newer backup was copied to the second of two disks that take turns. Expiry then removed the log of a copy on the first.

## Cause

A tombstone did not say where it was made.

## Fix

Its name has a checksum of the path of its directory, and it counts only there. So a recorded copy that a mirroring tool removes takes a `--forget`.

## Test

`test_a_copied_tombstone_does_not_speak_for_another_directory`.
