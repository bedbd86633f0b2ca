# Under a cache of 1 MiB, a CREATE INDEX beside many clients takes up to a minute or more

## How it showed

Found by checking the promises, with seed 17028, on a machine with a load of 70 to 100. An index on some 200,000 rows took 61.5, 61.6 and 61.6 s, and was cut
short twice, at 63 and 75 s. No answer was wrong. The equal times suggested a timer, such as the 60 s for which `BulkPace` remembers room.

## Cause

We found no timer. Four more runs took 57.0 s, 50.3 s (to a `55P03`), 75 s (given up) and 29.9 s. In the last three the build came first, and
`pg_stat_progress_create_index` was read each second. In the samples that we looked at, `bulk_waits_total` did not rise. The seconds in each phase:

| Run | Samples and scan | Load | Rounds | Wait for the lock | More rounds |
|---|---|---|---|---|---|
| 50.3 s | 13 | 4 | 17 | 15 | |
| 75 s | 9 | 11 | 34 | 6 | 14 |
| 29.9 s | 9 | 4 | 15 | 1 | |

The largest part is the rounds. A build asks for its lock only after a round of under 30 ms. Under such a cache, the rows of a round are misses, on a starved machine.
In the run of 29.9 s each round was logged. After the first few they took 53 to 849 ms, for 60 to 370 entries.

- The limit rises by a sixteenth, and only with a round that is no shorter than the one before. It took 25 rounds to get from 30 to 55 ms. To reach 200 ms takes 32 rises, and about twice as many rounds.
- Writers pause only after three rounds in a row that take over 250 ms and are hardly shorter than the last. Rounds that vary, or stay under that, slow nobody.

So the build ends, but late. Why three runs took the same time is not explained.

## Fix

None.

## What remains

All of it. The limit could rise faster, but it also bounds how long the last round holds all writers (OB1), and it never falls. A few slow rounds, as beside a frozen memory node,
would then make payments wait longer in any build. Writers could be paused sooner, which slows them too. Neither was tried, since neither would shorten
the other phases, which were about half of the time. With a cache of 24 MiB the same run had no statement of a minute.

## Tests

The expected failure `ABuildWhoseRoundsGetNoShorterAsksForItsLockAfterAFewOfThem` in `src/sql/ddl/online/writer_throttle_test.cc` shows the part of the rounds.
A check of one row, which takes 0.1 s and is updated all the time, ends after 5.5 s.

## Cost

None.
