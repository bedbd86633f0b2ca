# With two old disks among five keepers, a restore lacks commits

## How it showed
Found by the tester of the fix for [one old disk](backup-old-disk-as-a-witness.md). Two keepers of five were paused. The other three acknowledged commits and were killed, and two of those
came back with copies of their directories from 3 s before. `restore --until` a time 2 s after the kill exited with 0 and lacked the last 4 to 7 commits, in 6 rounds of 6, and in 3 of 3 on `22bcb8f`.
The cluster had every row. With one old disk, or none, the restore is refused.

## Cause
`check_some_node_was_on_time` allowed for one old disk at most. Four doubtful stamps exceed a minority and one, although two keepers were away and two have forgotten.

## Fix
It counts the keepers that may have forgotten, up to a minority (AK7). With three keepers nothing changes, and with more it can only refuse more.

## Tests
`test_a_restore_has_what_was_acknowledged_or_fails_after_two_of_five_came_back_with_old_disks`.

## Cost
With five keepers, [a needless refusal](backup-a-time-before-an-empty-disk.md) is as wide as with three.
