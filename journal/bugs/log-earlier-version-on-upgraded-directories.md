# 0.3.0 served directories that 0.4.0 had used

## How it showed

Found by an independent test of the upgrade. After a package was rolled back, the cluster said Healthy, let in a key that 0.4.0 refuses, and called roles damaged.

## Cause

What pages hold had changed, but no file of a node's directory had a new version.

## Fix

The control file has version 4 and the manifest version 5, with the same layouts. A keeper writes the former before it answers anybody. A store writes the latter with the first
checkpoint, and has no page of 0.4.0 until then.

## Tests

`test_upgraded_directories_have_versions_that_no_earlier_release_reads`.

## Cost

None.
