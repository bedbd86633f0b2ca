# `status` said Healthy while a member of etcd was dead

## How it showed
Found by an independent test of elections, on separate machines. Taking the next zone away then cost etcd its majority.

## Cause
Without `--dir`, `status` asked only the nodes of the roster.

## Fix
It asks each member in the setting `etcd` too, and lists those that do not answer.

## Test
`test_status_misses_a_member_of_etcd`.
