# Two reports with the backup file kept the next primary from its pages

## How it showed

Each keeper was sent two reports of a backup, with a zone of 17 MiB. After the next failover, reads failed with "extent 10 is on other
nodes".

## Cause

A keeper's node remembered any number of reports of any size for 15 minutes, and sent them all with the placement. That reply outgrew
its channel's limit.

## Fix

A report with a long zone is refused. Those of backups are kept apart, 512 at most, and are passed on to nobody. So they also can no
longer displace a store's report by giving its address.

## Tests

`test_two_reports_do_not_keep_the_next_primary_from_its_pages` in `test/security/test_backup_file.py`, and the test of `FleetTracker` in
`src/storage/fleet/planner_test.cc`.

## Cost

None known. A flood of reports can displace that of a stopped backup, which then copies the changed pages again.
