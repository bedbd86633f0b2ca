# A limit on file sizes killed the primary, and the monitoring port took its descriptors

## How it showed

Found by the tester of rights and bounds. Under `ulimit -f`, a read-only user's sort ended the primary without a line in its log.
With 256 descriptors, strangers at its three ports took them all, and `switchover` failed.

## Cause

A write beyond the limit raises SIGXFSZ, which was not ignored. The monitoring port held 128 connections under any limit,
and went on accepting while those that it had evicted were still open.

## Fix

The program ignores SIGXFSZ, and takes EFBIG for a full disk. The monitoring port gets at most a sixteenth of the descriptors,
and stops accepting while half as many again are being closed.

## Tests

`test/security/test_file_size_limit.py`, and `test_strangers_at_the_monitoring_port` in `test/security/test_descriptors.py`.

## Cost

With fewer than 2,048 descriptors, the monitoring port drops its oldest silent connection sooner.
