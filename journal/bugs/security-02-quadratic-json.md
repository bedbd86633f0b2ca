# One unsigned value in etcd killed every database node

## How it showed

A megabyte of `[{},{},...]` at the key `leader`, or as a node's answer to `/status`, held a worker until the watchdog
ended the process.

## Cause

We limited the depth of JSON with the library's callback parser, which searches the enclosing array at the end of every
object. The claim had no limit on its size, and was parsed before its signature was checked.

## Fix

All JSON from outside passes `read_json`. It now counts depth and values in one pass of its own, gives way before a long
text, and parses without a callback. A text may have 500,000 values. A claim of more than 4 KiB is not parsed, like a
record. A status may have 512 KiB and 20,000 values, since its lists are copied into structures that are far larger than
`{}`.

## Tests

`test/security/test_hostile_json.py`, `src/cluster/json_test.cc`.

## Cost

A list from etcd with more than some 70,000 keys is refused. One of about that size exceeded the limit on its bytes
before.
