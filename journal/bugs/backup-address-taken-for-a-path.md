# `backup --to s3://bucket/x` made a local directory

## How it showed

A trial by a new user found it. The command exited with 0, and the only copy lay in a directory named `s3:` on the same machine. `configure --archive` did the same.

## Cause

Whatever did not begin with `spillway://` was a path. Two flags also made it absolute before anything parsed it, and two commands made the directory first.
So `up --archive spillway://...` left a directory named `spillway:` too.

## Fix

`Location::parse` refuses a colon before the first slash, as scp and rsync read it, and every flag that takes a place calls it while the command line or the configuration file is read.

To look only for `://` would have missed `s3:/x`, which is what a script's path functions make of the address, and also `s3:bucket`, `host:/backups` and a server's address without its scheme.
To refuse every such colon would have broken `--to "$(date -Is)"`, so one within a time of day passes.

## Tests

`src/storage/common/location_test.cc` and `test/backup/test_addresses.py`.
