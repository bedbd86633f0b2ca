# A stranger could make any node take a gigabyte through its monitoring port

## How it showed

120 chunked requests whose first line never ended took 8 MiB each.

## Cause

What the HTTP parser had not yet consumed was limited only by the size of etcd's largest answer.

## Fix

It is limited to 8 KiB, in requests and in answers. A body is consumed as it comes, and has a limit of its own.

## Tests

`test_requests_to_the_monitoring_port_take_little_memory` in `test/security/`.

## Cost

None known.
