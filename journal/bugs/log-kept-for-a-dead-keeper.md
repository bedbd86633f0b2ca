# Log that was kept for a dead keeper took the room of the pages

## How it showed

Found by an independent test of the log. Disks of 680 MiB had a limit of 512 MiB and a table of 130 MB. With one keeper dead, commits got `53100`, and still did when it was back.

## Cause

Log that is only wanted was given up when no segment could be made, and not when the flusher lacked room. Even then its files stayed as spares. So the pages never got a byte back,
and the checkpoint could not move.

## Fix

The housekeeper measures the disk (H6). Log that is only wanted leaves the room of four segments free. For five seconds after the file of pages has tried to grow, or a
write of the store has found the disk full, and while the archive fails, it also gives up such log and removes spares until that much is free.

Giving files back whenever the disk is short was rejected: another program that fills the disk would get them, and a keeper that could have gone on in its own files would refuse commits.

## Tests

`test_the_log_that_is_kept_for_a_dead_keeper_stops_no_commit`.

At first it gave back too much: see [the spares that another program got](log-spares-given-to-another-program.md).

## Cost

One `statvfs` in each round of the housekeeper, on another thread. On a tight disk, a keeper that returns has to copy pages sooner.
