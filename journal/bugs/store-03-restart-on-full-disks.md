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

## Tests

`test/storage/test_restart_on_full_disk.py`, `test/log/test_restart_on_full_disks.py`, and
`PageStore.AfterARestartWithItsFlusherStalledItAppliesAllThatItHadBefore`.

## Cost

A store that restarts and cannot flush may use three times its `--buffer`. A replay that needs more than that still stops; restart
the node with a larger `--buffer` then.
