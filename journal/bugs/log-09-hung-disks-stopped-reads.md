# When the keepers' disks hung, commits filled the cache, and reads failed

## How it showed

Each write ended in 08007, and its client came back with the next. In the end no page of the cache could be evicted.

## Cause

The writer took commits until 64 MiB were undurable, however long the log had stood still.

## Fix

After 3 s of standstill it takes no more, until the durable position moves.

## Tests

`test/log/test_hung_disks_stop_reads.py`.

## Cost

During a stall of more than 3 s, a commit may now be refused that would have waited for its end.
