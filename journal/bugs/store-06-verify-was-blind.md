# `verify` read neither indexes nor manifests

## How it showed

With one bit flipped in an index or in the manifests on each node, `verify` exited with 0. After a restart no primary could start.
Under load, it also counted copies that it had not compared among those that agree.

## Cause

Pages were built with the indexes in memory. Nothing ever read a manifest while the store ran.

## Fix

A store reads an extent's indexes whenever it digests the extent. `verify` and the daily check have it read both manifests, by name and
past the kernel's cache. If either differs from what was written, the next checkpoint comes at once and restates every extent.
A keeper's control file had the same fault, and is read and mended by the same request.
That request also fails if `blocks` or a segment of the log has been removed, which nothing noticed while the file was open.
So it does if one was [replaced](store-replaced-files.md).
`verify` compares every pair of copies, and counts apart those that were alone at their version.

## Tests

`test/storage/test_verify_is_blind.py` and `test_files_out_of_reach.py`; in `src/backup/verify_test.cc`, manifests that are damaged, unreadable or gone, control files likewise, and the count;
`Repair.ManifestsThatAreDamagedOnDiskAreWrittenAgainWithinADay`.

## Cost

One new request, `check_files`. A node of an earlier release refuses it, so run `verify` only when an upgrade is complete.
Manifest files now end on a sector's boundary; the format is otherwise the same.
