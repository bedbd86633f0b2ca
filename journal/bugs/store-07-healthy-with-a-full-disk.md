# `status` said Healthy while a store could not write a byte

## How it showed

One of four stores had a full disk. The log was freed beyond its checkpoint, so three quarters of the pages were on two disks, under Healthy.

## Cause

A store's trouble took in neither failing flushes nor the lag of its checkpoint, and the primary saw only what it had applied in memory.

## Fix

A store says that it cannot write while redo is in memory only because its flush failed, while checkpoints fail, and when the flusher or
a checkpoint has had work for 5 s and finished none. It also speaks up when its checkpoint lags by three quarters of the log's limit,
before the keepers give that log up at seven eighths. A failed flush is tried again every half second, so the trouble ends soon after its cause.

## Tests

`test/storage/test_healthy_with_full_disk.py`, `StoreHealth.AStoreWhoseDiskHangsSaysSo`, `src/cluster/node/simple_roles_test.cc`.

## Cost

None known.
