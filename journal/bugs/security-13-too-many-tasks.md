# Too many tasks failed a CHECK in a storage node, or in the primary

## How it showed

With `backup.key`, 100 connections of 1,024 waiting requests crashed a storage node. With 600 silent memory nodes in
etcd, 125 requests for `/cluster` crashed the primary.

## Cause

A process can map some 30,000 stacks. A store bounded its requests only for each connection, and each request for
`/cluster` started a task for every node.

## Fix

A store has 4,096 requests of peers under way at most, and apart from those 16,384 of primaries. A database node takes
one survey at a time, which answers all who asked before it began.

## Tests

`test/security/test_too_many_tasks.py`, and `test_requests_for_pages_do_not_crash_a_storage_node` beside it.

## Cost

A request for `/cluster` may wait for an earlier survey, for up to 0.6 s. Whoever has `backup.key` can slow the copies
between stores.
