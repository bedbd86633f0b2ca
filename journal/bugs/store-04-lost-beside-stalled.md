# A lost store was never replaced if the log had filled while another could not write

## How it showed

Of six stores one could not flush, and a second died. Writes were refused for good, although each shard had a sound holder.

## Cause

A placement could use the log's spare room only if most holders of some shard were lost. A store that goes on reporting is never lost.

## Fix

It uses the spare room whenever a lost store still holds a shard (B5).

## Tests

`test/storage/test_lost_beside_stalled.py`, and the same story in `src/storage/fleet/balancer_test.cc`.

## Cost

None known.
