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

A store that was restarted with a much smaller `--buffer` still stopped short. It now keeps the size under which it made its promises in the file
`buffer-size`, and a replay goes by that until the checkpoint has passed them.

## Tests

`test/storage/test_restart_on_full_disk.py`, `test/log/test_restart_on_full_disks.py`, and
`PageStore.AfterARestartWithItsFlusherStalledItAppliesAllThatItHadBefore`, which has a small batch early on.
`PageStore.AReplayWithoutFlushesFitsHoweverBusyThePagesWere` replays 66 MiB with a buffer of 4 MiB.
`PageStore.AReplayWithoutFlushesFitsAfterTheBufferWasLowered` replays 72 MiB with one of 1 MiB.

## Cost

A store that restarts and cannot flush may use three times its `--buffer`, and for a moment a copy of one extent's buffer.
If `--buffer` was lowered meanwhile, that is three times the earlier size, until it has flushed what it had then.
