# Stores that restarted on full disks stopped short of the end of the log

## How it showed

Writes had been refused, as promised. After a restart of the storage nodes reads failed, and no primary could open, until there was room.
This is also log 3.

## Cause

The follower stopped exactly where the store had promised to apply. That promise is worked out from the memory in use, and a replay took
more than the first time: it came in batches of 1 MiB, and made only one hot page an image for each.

## Fix

A replay waits after each batch until its hot pages are images, and goes on making them when the buffer is over its size. If it runs out of
room all the same, and the flusher fails or hangs, it may take up to three times the buffer and its margin, or 3 GiB (W3). The promise still binds
the writer. Every store also follows 256 KiB beyond its promise, for the markers of takeovers and for placements.

That left two ways to stop short. A replay took its first small batch for the end of the log, but a batch is also small when a large commit
comes next. It now ends only after two in a row, beyond where the log ended at its start. And a page that is busy for a whole batch left all that
redo in the buffer beside its image, which can be twenty times what the first life needed. A replay that runs out of room now compacts its buffers.

## Tests

`test/storage/test_restart_on_full_disk.py`, `test/log/test_restart_on_full_disks.py`, and
`PageStore.AfterARestartWithItsFlusherStalledItAppliesAllThatItHadBefore`, which has a small batch early on.
`PageStore.AReplayWithoutFlushesFitsHoweverBusyThePagesWere` replays 66 MiB with a buffer of 4 MiB.

## Cost

A store that restarts and cannot flush may use three times its `--buffer`, and for a moment a copy of one extent's buffer.
It is held to the `--buffer` that it is started with, so one that was lowered meanwhile may be too small.
