# One second of batches could be half a minute of a build

## How it showed

`test_a_schema_change_ends_beside_changes_that_it_cannot_keep_up_with[impatient]` failed once in `make test`, when its `ADD CHECK` took over 30 s. Without writers it takes under a second.

## Cause

We suspected a cycle in which the writers are let go and held again for ever. A record of each second showed none. The writers were held one second into the first long lap, as designed,
and the build then needed some 25 ms for each batch of 1,000 rows that they had committed until then. A faster machine commits more batches in that second, so the test was nearer to its limit there.

The rule limited how long the writers ran, and not how much work they left behind. The check costs some twenty times as much for a row as the update does.

## Fix

- A lap that took in bulk work is compared with the time that the writers had for it. If it took twenty times as long, they are held after a twentieth of a second in the next lap (WT10 in `writer_throttle.h`).
- A change that builds no tree no longer evaluates the old version of each changed row. That was half of the work.

We did not hold the writers at the end of a short lap that predicts a long one. A lap just under any threshold would still leave a full second of batches behind.

| The test's statement, s | Median | Range |
|---|---|---|
| Before, six runs, two at a time on 12 cores | 13.6 | 11.0 to 15.5 |
| After both changes, ten runs likewise | 3.7 | 1.8 to 9.8 |
| After, fifteen more, three at a time | 2.1 | 1.7 to 6.8 |

The two changes were not timed apart. The second can give a factor of two at most.

## Tests

`LongLap.BulkWritersAreHeldTheSoonerTheMoreTheyOutrunIt` in `src/sql/ddl/online/writer_throttle_test.cc`.
