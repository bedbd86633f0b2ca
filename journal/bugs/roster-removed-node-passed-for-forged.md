# After a change of the secret, every command warned that a removed node's record was forged

## How it showed

Found by the tester of the operator's tools. The warning never ended, and so hid the real ones.

## Cause

A removed node's record stays in etcd. After the change each node signs its own anew, and the database nodes do so for those that
are down, but not for those that were removed.

## Fix

When a database node posts the notice of a removal, as it does once after each start, it withdraws that node's record if the record does
not count.

## Tests

`test_the_record_of_a_removed_node_does_not_pass_for_a_forgery_under_a_new_secret` in `test/backup/test_users_come_back.py`.

## Cost

One more read of etcd for each removed node, when a database node starts.
