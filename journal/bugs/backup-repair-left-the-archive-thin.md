# The repair of the archive left log with too few copies

## How it showed

An independent test of the archive found three cases. A keeper's newest file was not made again without a primary. After two keepers were replaced, all copies of some log could end up on one server,
and `check-backup` went on failing for the former keepers' files. A review had found two more: no damaged file was made again, and no file in a local directory.
An independent test of backups found the same effects with no keeper replaced, for log that was archived during an outage of servers.

## Cause

The repair looked only between two files of its own keeper, went only by names, and wrote to the server of the keeper's present rank.

## Fix

| Rule in `archive_repair.h` | Effect |
|---|---|
| AP1 | A copy begins where the gap does, and goes to a server that lacks that log |
| AP2 | The last gap reaches up to what the keeper has archived. Of log that it passed over, it copies only what is down to one node or server |
| AP3 | Each round reads 256 MiB of the keeper's files, from the newest back. Damage is a gap like any other |
| AP4 | A former keeper's directory falls to one of the present keepers, by its checksum |
| AP5 | Log that a keeper has is on its own server and another, or on three |

It runs on a local directory too, through a process of its own, so that no append waits behind a read.

The first version copied whole files. One that began before a former keeper's last did not count as its successor. It also lacked AP5, and a seed of the simulation lost log that two keepers had put on one server.
To let `check-backup` overlook former keepers was rejected, since their log would have stayed with fewer copies.

## Tests

`src/backup/archiving/archive_repair_test.cc` and `test/backup/test_replaced_server_disks.py`.

## Cost

Each keeper reads the archive for up to 1% of the time. After a server's outage, the log of that time gets a copy there too. A damaged file stays until it expires.

## What remains

A keeper reads at most 390 GB a day, and begins anew after a restart. So damage in a larger archive may wait for days, and `check-backup` finds it sooner.
Keepers that archive to their own disks cannot see each other's copies.
