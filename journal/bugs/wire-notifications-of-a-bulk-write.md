# One bulk write ended listeners that were not behind

## How it showed

An independent test of the wire protocol found it. A trigger sent 100,000 notifications in one commit, and a waiting listener got `54000` and none of them.

## Cause

The queue's bound of 16 MiB dropped the commit's own first entries.

## Fix

The largest commit in the queue does not count towards the bound, and stays charged to its sender (NO4). That ends once the oldest entry has lain unread for 30 s.
Exempting every large commit would let a stuck listener use up a sender's memory.

## Tests

`test_a_listener_hears_all_of_one_large_commit` in `test/clients/test_notifications.py`.

## Cost

The sender's share of memory holds that commit until it has been heard.
