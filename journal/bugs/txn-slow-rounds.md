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

- A round also waited for a lap of the task that follows the log, which had queued behind the round before. That doubled each round. The task now skips its turn if a round is taking a lap.
- If six rounds have got no shorter, the build settles for a quarter more than the best of them, up to 250 ms (PT2 in `patience.h`). A limit that rose faster for good was rejected, since a few slow
  rounds beside a frozen memory node would have lengthened the wait at the end of any build. This one falls with the first short round.

## What remains

The scan and the load still take a miss for each page under such a cache.

## Tests

`ABuildWhoseRoundsGetNoShorterAsksForItsLockAfterAFewOfThem` in `src/sql/ddl/online/writer_throttle_test.cc` took 5.5 s, and now takes under 2. Patience over eight rounds alone left it at 5.5 s.
`Patience.*` is in the same file.

## Cost

A build whose rounds stay slow may hold the writers for up to 0.5 s at its first attempt. Before, it came to that only after dozens of rounds.
