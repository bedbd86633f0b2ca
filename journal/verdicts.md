# The verdict on each promise

[promises.md](../docs/reference/promises.md) has the promises, and [the chaos suite](../test/chaos/README.md) the method. Each check is made by someone who wrote none of the code that it judges, and
adds a row to the first table, its failed runs to the second, and its verdicts to the third. A run is never left out, whatever made it fail.

"Held" means that no run showed a breach. That is evidence, not proof. "Breached" names the bugs by area and number, as "log 2",
which is how the journal and the tests of known bugs name them.

## The checks

| Check | Commit | Runs | Failed | Faults | Recorded transactions | Notes |
|---|---|---|---|---|---|---|
| 1 | 8dac77e | 54 | 21 | 1,862 | 6,144,935 | By a second checker, which was written apart from `test/chaos` and is not part of the project. About 700 transactions a second, on a busy machine. Beside it, a review made its bugs happen one by one |
| 2 | 8dac77e | 9 | 3 | 434 | 1,326,134 | That checker again, on seeds 9101 to 9109, at a load of 30 to 100 on 32 cores |
| 3 | 8dac77e | 18 | 11 | 44 | 480,361 | `test/chaos`, to see that the workloads and faults which were added for the known bugs can fail. Three of the runs that passed were controls. In the other four, the two faults on full disks did not yet reach their bugs |
| 4 | df51e1a, 4b5fa3a, 8f05e8b, fece87f | 12 | 3 | 148 | 1,070,022 | Both checkers, while the fixes were being made, with only the workloads and faults whose bugs had been fixed. No verdict rests on it |
| 5 | bdbc2bf, 5b0f2cb, 3fcb478, b08dca5, 37088ef, 2da325b | 31 | 4 | 809 | 4,998,027 | On the merged fixes, seeds 9401 to 9431, at a load of 30 to 110: 14 runs of `test/chaos` with 66 kinds of fault, and 17 of the second checker with 62. The commits had 7, 6, 5, 5, 5 and 3 runs. Those at the last passed |
| 6 | 0813d98, 2591f97, 9947fe0, 33e2e4e, 06188e3 | 34 | 4 | 860 | 4,747,135 | While further fixes were being merged, seeds 12103 and 13001 to 13032, at a load of 73 to 128: 13 runs of `test/chaos` with 65 kinds of fault, and 21 of the second checker with 64. The commits had 8, 8, 6, 7 and 5 runs. Those at the last passed. The faults and requests behind the known bugs ran together, and passed, once on each |
| 7 | ee26b1d, 0f01173, 8555367, 4277d32, a43c789, c338d7b | 14 | 1 | 328 | 1,938,240 | While the last fixes were being merged, at a load of about 55 to 135: 5 runs of `test/chaos` with 38 kinds of fault, and 9 of the second checker with 55. Seeds 14001 to 14012 but for 14009, and the slow ones of check 6 again: 13012, 13016 and 13024. The first commit had 4 runs, and the others 2 each. Those at the last passed. The faults and requests behind the known bugs ran together, and passed, on the first and the last |
| 8 | 7545b96, 536ea37, 51b9d6e, 02b8946, 5164ff0 | 34 | 4 | 910 | 3,848,986 | While further fixes were being merged, seeds 15001 to 15035 but for 15034, at a load of 46 to 115: 11 runs of `test/chaos` with 65 kinds of fault, and 23 of the second checker with 63. The commits had 18, 6, 4, 3 and 3 runs. The faults and requests behind the known bugs ran together, and passed, on the first, the third and the last |
| 9 | 2032605, b015207, 433f761 | 13 | 2 | 353 | 1,721,607 | While the last fixes were being merged, seeds 16001 to 16014 but for 16009, at a load of 46 to 103: 6 runs of `test/chaos` with 62 kinds of fault, and 7 of the second checker with 50. The commits had 9, 2 and 2 runs. The faults and requests behind the known bugs ran together, and passed, on the first and the last |
| 10 | 22bcb8f, b04fe0b, 9454189, 0fbb195, 715126a, 96d775f, a8d1be3 | 28 | 7 | 607 | 2,065,357 | While the last fixes were being merged, on 23 seeds from 17001 to 17034, at a load of 69 to 138: 8 runs of `test/chaos` with 66 kinds of fault, and 20 of the second checker with 53. Seed 17028 ran six times, and failed all five that had a cache of 1 MiB. The commits had 11, 1, 3, 3, 3, 4 and 3 runs. The faults and requests behind the known bugs ran together, and passed, on the first and the fifth |
| 11 | d355332, 89fff59, 248db0d, 4345499, 19363a1, ace7100 | 17 | 7 | 212 | 1,418,920 | While the last fixes were being merged, seeds 18001 to 18016, at a load of 21 to 163: 8 runs of `test/chaos` with 27 kinds of fault, and 9 of the second checker with 50. Four were set up wrongly, and seed 18013 ran twice. Faults and transactions are those of the 12 runs that came to their end. The commits had 1, 4, 5, 1, 3 and 3 runs. The faults and requests behind the known bugs ran together, and passed, on the third and the last |

## Failed runs

| Check | Seeds | What was seen | Judgement |
|---|---|---|---|
| 1 | 10 runs with schema changes | `0A000` for a statement that was never prepared | Bug: promises 1 |
| 1 | 82018, 83029 | Commits stopped while the primary's disk hung. So they did in 83024, which the checker passed before it was made stricter | Bug: promises 2 |
| 1 | 83012, 83025 | No answer and no error while most keepers' disks hung | Bug: promises 4 |
| 1 | 2 runs | A memory node of 24 MiB had 59 MiB, against a bound of 58.4 | Bug: promises 5 |
| 1 | 82002, 82004, 83001 | A change of the schema seemed half applied | The checker's: it recorded an append that it had not sent |
| 1 | 82002 | A backup could not be finished | The checker's: the backup was complete already |
| 1 | 82018 | `57P03` | The checker's: it came at a login, as documented |
| 1 | 82011, 83014 | An audit took 61 to 64 s | Slowness under a cache of 2 MiB, at a load of 60 to 80 on 32 cores |
| 1 | 82002, 82011, 82012, 83026 | Builds and rewrites took 67 to 73 s. In the first three runs they ended only when the clients stopped | Not reduced to a cause. The machine was overloaded |
| 1 | 83026 | ThreadSanitizer reported `close` against `fstat` | False: it does not see files being closed through io_uring |
| 1 | 82020 | A small statement waited 20 s | As documented: behind a transaction that held its table |
| 1 | 2 more, not counted | They failed at their start | The checker's |
| 2 | 9102, 9108 | `0A000` for a statement that was never prepared | Bug: promises 1 |
| 2 | 9107 | Without a majority, a transaction of a pipeline got its `53000` after 15.6 s | Probably the checker's: it timed several transactions from when they were sent together, and that is four waits of 3.9 s. Not reproduced |
| 3 | 9301 | `tariffs`: 1,229 wrong rows, and 58 errors that are not allowed | Bug: txn 1 |
| 3 | 9301 | `lockers`: 108 acknowledged appends were lost, and 61 locked reads were wrong | Bug: txn 3 |
| 3 | 9301 | `receipts` with `flip_bits`: 17 wrong answers | Bug: pool 1 |
| 3 | 9301 | `revocations`: 67 of 135 users could write afterwards | Bug: security 1 |
| 3 | 9302 | `replace_disks_by_status`: Healthy amid a copy, 3 times of 3. Then three stores never ended their copies, and nothing committed | Bug: store 1 |
| 3 | 9303 | `rotate_keepers_through_a_spare`: the standby did not take over, and a replacement was reported that had not been made | Bugs: log 7, log 1 |
| 3 | 9304 | `restore_twice`: an incremental backup rested on one of the abandoned attempt, and could not be restored | Bug: backup 1 |
| 3 | 9305, 9306 | `strand_primary_beside_a_dead_keeper`, `fail_over_with_keepers_apart`: no commit for a minute | Bugs: log 6, log 6b |
| 3 | 9307 | `ask_status_amid_partial_cuts`: Healthy, both times | Bugs: log 10, log 11 |
| 3 | 9308 | `hang_most_disks`: 34 of 64 statements had no answer for 15 s | Bug: promises 4 |
| 3 | 9314, 9316 | `restart_on_full_disks`: no primary for a minute | Bug: log 3 |
| 3 | 9315 | `fill_a_disk_beside_a_dead_keeper`: `08007` in place of class 53, and then no primary | Bug: log 4 |
| 4 | 9324, 9330, 9331 | `accounts`: the balances did not add up, also without any fault | A bug of the first fix for txn 3, b3fd557: a waiting statement passed over a row that had been deleted and inserted again. b0086ee makes that a `40001`, and 9330 passed at fece87f |
| 5 | 9408, at bdbc2bf | While two keepers' disks hung for 20 s, a large read and a COPY had no answer | Bug: promises 4, which ded7082 fixed later |
| 5 | 9407, at 3fcb478 | `hang_most_disks`: 23 of 64 statements had no answer for 15 s | The same. After ded7082, the same faults passed in 9420 and 9421 |
| 5 | 9404, at bdbc2bf | A memory node ended, and three restores found a gap in the archive | The operator's: the run was filling the machine's disk, and was stopped after 34 faults by killing that node and deleting the archive. The clients' record was judged and had no breach; `verify` was not run |
| 5 | 9404 | `extend_the_chain_of_backups`: the repeated backup found no majority | The checker's, by its diary: it repeated the command 1 ms after it had launched all three keepers, and was refused 0.2 s later. The command does not wait for a majority at its start. That race is still in the checker |
| 5 | 9422, at b08dca5 | `replace_disks_by_status`: not Healthy for 120 s. All nodes were up, and `status` named blocked sessions and slowed commits | Probably the load's, and `status` was right: `migrations` and `savings` blocked sessions for 69 of those seconds, and the rest was not recorded. Under the same load with no fault at all (9427), Healthy took up to 96 s. The record had no other breach |
| 5 | 9402 to 9405 and 9407, not counted | They failed before their clients began, and were started again | The operator's: the copy of the checker lacked `bench/yardstick` |
| 6 | 13002, at 0813d98 | A memory node had 59 MiB, against a bound of 58.4 | Bug: promises 5, which 7edd792 fixed later |
| 6 | 13012, at 2591f97 | A scan by index was given up by its client after 75 s. An ALTER TYPE got `55P03` after 67 s | Slowness under a cache of 2 MiB, at a load of 116: the scan had made 627,691 of about 638,000 visits to pages. The ALTER was not reduced to a cause. The limit of 60 s is the checker's, and stricter than W6 |
| 6 | 13016, at 9947fe0 | The same scan took 68 s, and was right | Slowness. Later ones took 9 to 41 s. Not reduced to a cause; a lead is that `Reader::get` and `Scan` unpack long values without `PastRows` |
| 6 | 13024, at 33e2e4e | A rewrite, for ADD COLUMN with a volatile default, got `55P03` after 69 s | Not reduced to a cause. It may be the [build that fell behind](bugs/txn-build-far-behind.md), which 7b7ef3a fixed later. That checker's three runs after the fix passed |
| 6 | 12103, at 3e16284, not counted | A small statement waited 20.2 s in `lose_a_zone`. The seed was repeated because an earlier run of it had failed, whose flags and report are lost. It passed in `test/chaos` there, and in both checkers at 0813d98 | The checker's: the zone held the primary and was away for 20.0 s, and some clients stay with such a primary on purpose. The standby had taken over in time. The earlier failure was probably the same |
| 6 | 13099, at 06188e3, not counted | `sabotage`: writes were lost | A control, to show that the checker can fail |
| 6 | 13 starts, not counted | They had no program to run yet | The operator's |
| 6 | Scripts, not counted | Three mismatches in 13301 and 13302. 13401 and 13402 failed, and so did the direct tests at first, twice | The scripts' own: negative ids sorted as text, wrong SQL, a missing flag, and the wrong SQLSTATE expected |
| 7 | 13012, at ee26b1d | The scan by index was again given up by its client after 75 s | Slowness under a cache of 2 MiB, at a load of about 115: it had made 490,000 visits to pages. A later one made 1,078,000 in 51 s. Still not reduced to a cause. No rewrite waited 60 s. 13016 and 13024 passed, with no statement over 40 s |
| 7 | 13012, the same run | A large COMMIT took 66 s, and succeeded | Probably as documented, by the primary's log: its answer waits for its fold, and with the flushers paused all bulk work shares 1 MiB/s, here with a fold of 72 MB. It and three other commits returned just as the first `53000` came. No small statement waited over 9 s |
| 7 | A script, not counted, at ee26b1d and c338d7b | An old record that was put into etcd once brought back a forgotten database node, and `status` stayed Degraded after etcd was wiped. 3 times of 3, and never without that write | Bug: forgotten node comes back, [since fixed](bugs/roster-forgotten-node-came-back.md) |
| 7 | A script, not counted, at the same commits | `drain-memory --dir` of a dead standby: "there is no memory node named database-2" | That step works only with `--config`, which operating.md did not say until 9c15a0e |
| 7 | The working day, not counted, at ee26b1d | With each job in turn, it was stopped during the index build, before its audit | The operator's: it had filled the 6.5 GB that it was allowed. The 11 jobs before had ended without an error |
| 8 | 15006, at 7545b96 | The scan by index took 73 s, and was right | Slowness under a cache of a few MiB, amid faults: it had 20,237 misses in 639,000 visits to pages. Not reduced to a cause. One row in 499 is long there, so the next bug may have a share in it |
| 8 | A script, not counted, at 7545b96 and 5164ff0 | A scan of a moving queue of 5,000 rows of 5,000 bytes, at a snapshot that was 10 s old, had not ended after 60 s, 4 times of 4. With rows of 3,000 bytes it took 0.07 s | Bug: long rows at an old snapshot. Their chunks are read without `PastRows`, so each walks all the merges since. That was the lead of check 6 |
| 8 | 15008, at 7545b96 | While the majority was lost, a transaction of a pipeline got its `53000` after 17 s | The checker's, as in 9107: it times a whole pipeline from when it was sent. In a direct test, five transactions got their errors 3.9 s apart, so the client never hears nothing for longer |
| 8 | 15031, at 02b8946 | A `restore --until` was refused, and named two times that would work | As [documented](../docs/guide/backup.md): the time lay in an outage that began with the death of all three keepers within 0.3 s. K5 as it stood at 8dac77e has no such exception |
| 8 | 15032, at 5164ff0 | A rewrite, for ADD COLUMN with a volatile default, got `55P03` after 70 s | Not reduced to a cause, like 13024. It ran under the smallest cache, with two workers, at a load of 104, and in its last 30 s the disks were being filled |
| 8 | A script, not counted, at 7545b96 and 5164ff0 | While two keepers' disks hung, one TRUNCATE or ALTER that ended in doubt made every read fail with `53000`. So did an UPDATE that met an undurable row, for its own session. After such a TRUNCATE, an INSERT that drew a number was silent for 7.8 s | Bugs: reads behind a change in doubt, and 7.8 s for a number. Every session depends on `Engine::published`, and the counter's wait and that of its error add up |
| 8 | A script, not counted, at 536ea37 | A keeper with a `--log-limit` of 8 MiB, beside two with 512, never took a commit of 11 MB. When another keeper died, commits stopped. With 16 MiB all was well | Bug: keeper smaller than a commit |
| 8 | 15099, at 51b9d6e, not counted | `sabotage`: writes were lost, and a backup of the abandoned history could not be finished | A control, to show that the checker can fail. So was 15199, in which the paused threads' script lost updates on purpose, and noticed |
| 8 | Scripts, not counted | 15301 and 15302 ended in an error of a volume that had been shut down. Five times `status` said Healthy beside a hung disk. Four of the direct tests failed | The errors are the script's own. Four of the hangs were 2.5 s old at most, and the fifth was a store's, which takes 5 to 7 s to be named. Of the tests, two used `drain-memory --dir` for a database node, one lacked a program and then passed, and one showed commit on a very narrow link |
| 9 | 16004, at 2032605 | The scan by index was given up by its client after 75 s | Probably [misses on a starved machine](#the-statements-of-over-60-s): a cache of 2 MiB, two workers, a load of about 90, and a storm of faults. It had 18,713 misses in 625,000 visits to pages. A later one took 22 s |
| 9 | 16014, at 433f761 | A `restore --until` was refused, and named two times that would work | As [documented](../docs/guide/backup.md), like 15031: all three keepers had been killed at once, and the time lay in the 20 s until their return. K5 as it stood at 8dac77e has no such exception |
| 9 | 16099, at 2032605, not counted | `sabotage`: writes were lost | A control, to show that the checker can fail |
| 10 | 17007, at 9454189 | A small statement waited 20.1 s in `lose_a_zone`, which did not hold the primary | As documented, like 82020. A migration had built an index, and so held its table against writers, while its DROP INDEX waited for a report until its `lock_timeout` of 20 s. Other commits paused for 0.2 s at most |
| 10 | 17027, at 0fbb195 | While the majority was lost, a transaction of a pipeline got its `53000` after 18 s | The checker's, like 15008. It was the fifth of its pipeline, and the record has their errors 3.9 s apart at most |
| 10 | 17028, at 715126a, and again at 22bcb8f and 96d775f | A CREATE INDEX took over 60 s. The first time its primary was killed after 63 s. In both reruns it succeeded after 62 s, just as the clients stopped | **Not reduced to a cause, and it repeats.** The cache had 1 MiB, about 20 memory nodes were killed, and the load was about 100. It may be [misses on a starved machine](#the-statements-of-over-60-s), or a build that its writers set back |
| 10 | 17028, at 96d775f, for 190 s, without an archive, and only killing memory nodes and freezing stores | The same CREATE INDEX was given up by its client after 75 s | The same. From its 31st second on, writers of its table were blocked for 7 s, first behind its wait for the lock. A later one got `55P03` after 46 s. |
| 10 | 17028, at a8d1be3, for 90 s, and only freezing etcd | The same CREATE INDEX succeeded after 62 s, while the clients ran | The same, so it needs no fault, and can end beside its writers. With a cache of 24 MiB the run passed: the build got `55P03` twice, within 23 s. Three builds took 61.5 or 61.6 s, which is unexplained. Four later runs took 30 to 75 s, and showed no timer. Bug: [slow rounds](bugs/txn-slow-rounds.md) |
| 10 | A script, not counted, at 22bcb8f | Keepers with a `--log-limit` of 512 MiB were killed under bulk load, and started with 16 MiB. No primary was elected in 25 s or more, 3 times of 5. With the same limit, or after a rest of 2.5 s, all 8 tries were served | Bug: limit lowered after a crash. By reading, the room is counted from the last position that is known to be durable, and so ends before the place of the marker. The old limit brought back all commits |
| 10 | Scripts, not counted, at 22bcb8f, 715126a and 96d775f | Beside keepers with 64 MiB, stores without a log were left at the default `--log-limit`. With no fault, 46 of 1,500 writes were refused, and none once the stores had the same limit. Beside keepers with 16 MiB, commits were slowed or refused for as long as the load ran (17107) | Bug: [stores go by their own limit](bugs/store-own-log-limit.md), when they decide how soon to flush. Fixed since |
| 10 | Scripts, not counted, at 9454189 | With no fault, 6 statements in 17123 and 17124 got `XX001` | Bug: [split meets a merge](bugs/pool-split-meets-a-merge.md), which another tester had found. After 376fea3, 9,673 rounds like those of 17123 had no error |
| 10 | 17099, at 0fbb195, not counted | `sabotage`: writes were lost | A control, to show that the checker can fail |
| 10 | Scripts, not counted | An ALTER beside hung disks stopped reads. At 8 Mbit/s a commit of 2 MB ended in doubt. In 17105 `status` said for 40 s that commits were slowed. 17102 ended at its first fault, and three files of tests did not load at first | The first is a known issue. The second is as documented, and no standby took over. In the third, each start drew its settings at random, down to a buffer of 1 MiB; it was not looked into. The others are the scripts' own |
| 11 | 18001, at d355332 | An UPDATE of one row got `40001` after 60.0 s | It waited for a row lock. The holder ran two bulk UPDATEs of 30 s each, under a cache of 1 MiB, at a load of over 100 |
| 11 | 18002, 18005, 18008, 18007 | The first three ended while loading, and the last at an assertion of the checker | Set up wrongly: the copy of `test/chaos` lacked `bench`, and a fault for five keepers alone was given page stores. They were run properly as 18011 to 18014 |
| 11 | 18013, at 19363a1, and again at ace7100 | `demand_health`: not Healthy for 120 s. All nodes were up, and the last `status` said that commits were slowed. The first record had no other breach | **It repeats, and is not reduced to a cause.** Probably the load's, like 9422: `migrations`, `cargo` and `savings` ran on a log of 32 MiB. The first run's logs were deleted unread. In the second, Healthy once took about 80 s, and then did not come in 120 s, in 85 of which sessions were blocked. The rest was not recorded, and no earlier version was tried. That run was ended early, and its record was not judged |
| 11 | 18099, at 19363a1, not counted | `sabotage`: writes were lost | A control, to show that the checker can fail |
| 11 | 18101 to 18104, not counted | 54 of 256 times were refused, all from the kill of most keepers until the cluster was whole again. For 44 the error named an earlier time, which was then restored rightly. The other 10, with five keepers, were called a dispute of clocks | As [documented](../docs/guide/backup.md), like 15031. K5 as it stood at 8dac77e has no such exception. 18105 was ended after 18 s, to make room for another run |

### The statements of over 60 s

A developer looked into them after check 8. There are two causes. The logs of the failed runs were gone, so which one each had is an inference.

**A bug.** Above READ COMMITTED, a bulk write whose snapshot had seen an unfinished fold [took quadratic time](bugs/txn-bulk-write-after-a-fold-was-quadratic.md).
That fits two DELETEs of 61 and 75 s which began just after a failover, in reruns of 15032.

**Misses on a starved machine.** Seed 15032 ran twice more, side by side, without an archive and without that fix, at a load of about 100 on 32 cores.

- With a cache of 32 MiB all promises held, and the longest statement took 41 s.
- With 1 MiB, which is 64 frames, six statements took over 60 s. Also, beside full disks, the checker's scan of a whole table ran into its timeout for 60 s on
  end, which was not looked into. During 50 s of five of those statements, amid faults, each of the two workers ran for 6.8 s and waited 40 s for a core. There were
  92,000 waits for a miss, of 17 ms on average. The profile was flat: all UPDATEs and DELETEs together had 0.5 s of CPU time, and `PastRows::get` 0.3 s.

At 17 ms, 3,600 misses in a row take a minute. A reduced case counted pages with `EXPLAIN ANALYZE`: after a failover, with 1 MiB, beside 32 writers and 6 scans,
on a table with three indexes.

| Visits to pages for each row, and how many of them were fetches | 750 rows | 3,000 | 12,000 |
|---|---|---|---|
| A scan by an index whose order is not the table's | 2.0, 0.03 | 2.0, 0.95 | 2.0, 1.0 |
| UPDATE | 12.9, 0.01 | 13.2, 0.85 | 13.2, 1.8 |
| DELETE | 10.9, 0.01 | 11.1, 1.4 | 10.9, 2.8 |

So the work for each row does not grow, and the misses are bounded by it. With 32 MiB and no other load, the scan of 48,000 rows fetched 0.02 pages
for each, and took 0.05 s. Builds and rewrites were not counted in this way, and 13012 and 15006 were not run again.

## Verdicts

At 8dac77e, 54 promises were breached, 23 held, and 2 were not checked.

At 2da325b (check 5), 19 are breached, 52 held, and 8 were not checked. A promise counts as breached for as long as one of the README's
[known issues](../docs/known-issues.md) breaks it, whatever the runs saw, and every one of these breaches is of that kind. "Held" rests on
all runs of the check, most of which were of earlier commits. No run showed anything like the README's two unexplained audits.

More known issues were reproduced after check 5, by reading and not by its runs, and the table does not have them yet. So count S1 (missed
split, cut-off store), V1 (replaced blocks), B2 (lowered buffer) and K3 (hung local disk) as breached too, and U2,
since `make test` now takes about half an hour. Redirected writes add to the breach of Z4, and three more differences from PostgreSQL to that of Q1. Check 5 does not cover the fixes after 2da325b.

Check 5 had no standard rig, so it judged no rate and no bound of 1 s. It did not try upgrades, drifting clocks, three etcds, separate machines,
sanitizers, any attack, or SQL beyond the workloads. Its clients did a few thousand transactions a second at most, so rarer races are missed.

Up to 06188e3 (check 6), 27 were breached at one commit or more, 47 held, and 5 were not checked. No run lost an acknowledged write or gave a wrong answer.
† marks a bug that another tester had found, or that was a known issue: the check counted it, and neither repeated it nor tried its fix. "Direct" means a
script of the checker's own, without random faults, which passed on 9947fe0 and 06188e3. **Nothing after 06188e3 was checked**, so not the later fixes to seals, backups,
sequences and commits. Nor were the standard rig, drifting clocks, links with a delay, hostile statements or attacks.

Other scripts of that check found no wrong row: writers against a model (13101 to 13106), 19,115 reads and locks at old snapshots (13301, 13302),
about 1,200 interleavings beside PostgreSQL 15 (13201, 13202), and 439,026 transactions that assert invariants under 2 MiB of cache (13403). The bulk UPDATE of
the last never committed, and nobody looked into why.

What has become of its breaches is below. "Fixed" rests on the test of each fix, and not on a further check.

| Found by | Fixed since | Still open |
|---|---|---|
| The check itself | [promises 5](bugs/promises-05-small-memory-node.md), [overlapping snapshots](bugs/txn-history-of-overlapping-snapshots.md), [fold counted as a change](bugs/txn-fold-counted-as-a-change.md), [unique key did not wait](bugs/sql-unique-key-did-not-wait.md), [flapping link](bugs/status-flapping-link.md), [very narrow link](bugs/log-floor-on-a-very-narrow-link.md), and of the waits that were left out, [the one for a unique key](bugs/sql-unique-key-with-one-snapshot.md) | |
| The tester of the clients | [chain denied its commit](bugs/clients-chain-denied-its-commit.md), [new Parse with old types](bugs/sql-new-parse-with-old-types.md), [bound write missed an index](bugs/sql-bound-write-missed-an-index.md), [young user](bugs/security-drop-passed-over-a-young-user.md), [bound write followed a name](bugs/sql-bound-write-followed-a-name.md), [rollback released a sequence](bugs/sql-rollback-released-a-sequence.md), and [a remainder of that](bugs/sql-rollback-still-released-a-sequence.md) | |
| The tester of the operator's tools | [roster of the old cluster](bugs/roster-of-the-old-cluster.md), [users vanish](bugs/users-vanish-after-going-back.md), [node gone for good](bugs/roster-node-gone-for-good.md), [name at another address](bugs/roster-name-at-another-address.md), [old definition](bugs/sql-old-definition-did-not-bind.md), [backup 19](bugs/backup-19-late-stamps-outvoted.md), [backup 20](bugs/backup-20-one-damaged-file.md), [backup 21](bugs/backup-21-verify-beside-moves.md) | Remainders: missed secret, times without a witness |
| The testers of the fixes | [nextval behind a waiting change](bugs/txn-nextval-behind-a-waiting-change.md), [setval behind an ALTER](bugs/txn-setval-behind-an-alter.md), [payments behind a held batch](bugs/txn-payments-behind-a-held-batch.md), [frozen among slow ones](bugs/pool-frozen-among-slow-ones.md) | |
| Known issues at 06188e3 | [missed split](bugs/missed-split.md), [misses on a narrow link](bugs/pool-races-keep-a-link-full.md) | Log 6b, replayed seals |

Up to c338d7b (check 7), 15 were breached at one commit or more, 57 held, and 7 were not checked. No run lost an acknowledged write or gave a wrong answer. All breaches but those
of S2, Z3 and U3 are known issues (†), which it did not repeat. Its direct scripts ran on ee26b1d and c338d7b, and the verdicts rest on all runs, most of which were of
earlier commits. **Nothing after c338d7b was checked.** Nor were `make test`, the standard rig, sanitizers, drifting clocks, hostile statements, or attacks other than through etcd.

At 0f01173 it also ran all jobs of the [working day](working-day.md) at once, with `--jobs nothing all --scale 2048 --rates 30000 --database-workers 8 --log-limit 256MiB`,
at a load of about 100 on 32 cores. They ended after 92 s, and the books balanced after 804,942 payments. Payments were slowed badly: the median was 7.1 s and the p99
**69 s**. With no job they were 1.4 s and 2.3 s, since that machine could not keep the rate.

Up to 5164ff0 (check 8), 30 were breached at one commit or more, 47 held, and 2 were not checked. No run lost an acknowledged write or gave a wrong answer.
The breaches without † were found or repeated by the check, and none of those is a wrong answer. Those with † were known issues, or were found by other testers at about 978031b; several have been
fixed since, as [the journal](bugs/README.md) tells, and the check neither repeated them nor tried those fixes. The direct scripts ran once each, on one of the five commits, and most runs were of the first.
**Nothing after 5164ff0 was checked.** Nor were `make demo`, `make test`, the standard rig, sanitizers, upgrades, drifting clocks, hostile statements, or attacks other than through etcd.

Other scripts of that check found no wrong row:

- 863,000 transactions that assert invariants beside folds, builds and deep trees, while single threads of the nodes were paused 190,000 times (15101 to 15107).
- 16,000 statements of random DDL and writes beside PostgreSQL 15, across 164 failovers, and 3,214 reads at snapshots from before the changes (15201, 15202).
- 67 compound faults of one storage node, or of two keepers of five, with a log of 32 MiB that many of them outlasted, and 30 failovers (15303, 15304).
- Writers against a model (15401, 15402), and 5,125 reads and locks at old snapshots (15403).

Up to 433f761 (check 9), 21 were breached, 48 held, and 10 were not checked. No run lost an acknowledged write or gave a wrong answer. Each breach is one of the README's known
issues at that commit (†), which the check did not repeat. Most runs were of the first commit, and **nothing after 433f761 was checked.** Nor were `make demo`, `make test`, the
standard rig, sanitizers, upgrades, drifting clocks, hostile statements or attacks, and the direct scripts of check 8 were not run again.

At 2032605, scripts tried the fix for [bulk writes beside a fold](bugs/txn-bulk-write-after-a-fold-was-quadratic.md). In 118 transactions above READ COMMITTED, 47 of them just
after a failover, all 74,036 tries of a row that another had changed gave `40001`, and none of 2,976,905 other rows did (16101 to 16103). Nor was an update lost beside random large commits (16104, 16107).

Up to a8d1be3 (check 10), 30 were breached at one commit or more, 45 held, and 4 were not checked. No run lost an acknowledged write or gave a wrong answer.
The breaches without † were found or repeated by the check, and none of those is a wrong answer. Those with † were known issues, or were found by other testers at 22bcb8f or later.
Some of those lose data or give wrong answers: to drivers after a `53000`, after `release-page`, and in a restore to a time. [The journal](bugs/README.md) tells which have been fixed;
the check neither repeated them nor tried their fixes. The direct tests ran once, at 22bcb8f, and **nothing after a8d1be3 was checked.** Nor were `make demo`, `make test`, the standard rig,
sanitizers, drifting clocks, distant keepers, nodes that run out of descriptors, hostile statements or attacks.

Other scripts of that check found no wrong row:

- 28,000 commits against a model, amid 1,310 kills, stops and disk faults, often several a second and of nodes that were still starting. From one start to the next, nodes had
  another uptime, other settings or another version (17101, 17103 to 17106).
- 49,000 rounds in which 14 clients filled and emptied their ranges of shared trees, beside old snapshots and `verify`, mostly while single threads were paused (17120 to 17127).
- Loads, drops and mass deletes in a database of two regions, across 19 kills (17110), and random locks of up to 400 sessions (17140 to 17143).
- 99,000 transactions that assert invariants (17130), writers against a model beside DDL (17150), and 2,386 reads at old snapshots (17151).

Up to ace7100 (check 11), 28 were breached, 47 held, and 4 were not checked. No run lost an acknowledged write or gave a wrong answer. Each breach is one of the README's
known issues at that commit (†), which the check did not repeat. Since check 10, D7, W1, W7 and B1 are no longer counted as breached, since their bugs have had fixes; W8 and X1 now are, for known issues that were listed since.
The direct tests ran once, at 19363a1, and **nothing after ace7100 was checked.** Nor were `make demo`, `make test`, the standard rig, sanitizers, upgrades, drifting clocks,
narrow or long links beyond the random faults, `release-page`, other drivers, archives without notes, hostile statements or attacks.

A script tried `restore --until` after fa7df63 and 0185ac4, with three and with five keepers, around 64 faults: pauses, kills, failovers and old disks (18101 to 18104, at d355332 and 4345499).
None of its 246 restores had a later commit, or lacked one from over 7 ms before its time. No time was refused unless most keepers had been killed.

Each column below tells of its own commits, so the earlier ones name bugs that have since been fixed.

| Id | At 8dac77e | At 2da325b | Up to 06188e3 | Up to c338d7b | Up to 5164ff0 | Up to 433f761 | Up to a8d1be3 | Up to ace7100 |
|---|---|---|---|---|---|---|---|---|
| D1 | **Breached**: log 1, log 7, store 1 (both mislead an operator into wiping disks), disks 1. No acknowledged write was missing in any run, each of which ends with a power cut | Held: no acknowledged write was missing in any run, also after keepers were rotated and disks replaced as soon as the tools allowed | Held. Each run of the second checker ends with a power cut | Held | **Breached**: erase of an erased row†, drained store with a second address†. Held in the runs | **Breached**: former keepers†. Held in the runs | **Breached**: former keepers†, released bookkeeping†, a refusal inside a savepoint†. Held in the runs | **Breached**: former keepers†. Held in the runs |
| D2 | Held: every run, with COPY, DDL, spilled writes and folds | Held, with COPY, DDL, spilled writes and folds | Held | Held | Held | Held | Held | Held |
| D3 | **Breached**: clients 2, clients 3, clients 7, sql 4, sql 12. Held in every run, also with sessions terminated and cancelled | Held, also with sessions terminated and cancelled. The library and refused allocations were not checked | **Breached**: chain denied its commit†. Held in the runs | Held | Held | Held | **Breached**: a reply behind†, drivers after a refusal†. Held in the runs | **Breached**: refused Sync of a pipeline†. Held in the runs |
| D4 | Held: every run, for rows, counts and duplicate keys | Held | Held | Held | **Breached**: erase of an erased row†. Held in the runs | Held | Held | Held |
| D5 | **Breached**: store 2. Held for wiped, old, mixed and damaged disks in the runs, also two of five | **Breached**: forgotten timelines. Held in the runs, for wiped, old and mixed disks, also two of five | Held: wiped, old, mixed and damaged disks, also two of five | Held | Held, also for an old or wiped disk that is then full, hung or cut off (direct) | Held | Held, also for a copy that was taken of a running node (direct) | Held |
| D6 | Held with most disks lost, and with their last commits forgotten | Held | Held: `lose_most_disks`, `forget_last_commits` | Held: `lose_most_disks` | Held | Held | Held | Held |
| D7 | Held: wipes amid moves, orders and aborts. The archive's part is under K6 | Held | Held: wipes amid moves, orders and aborts | Held | **Breached**: drained store with a second address†. Held in the runs | **Breached**: removed directory in a successor's place†. Held in the runs | **Breached** at 22bcb8f: removed directory in a successor's place†. Held in the runs | Held |
| D8 | **Breached**: disks 1, disks 2, store 5, store 8. No damage was served in the runs | Held for damaged files of storage nodes. Unreadable sectors and damaged temporary files were not checked | Held | Held for damaged files | Held for damaged files | Held for damaged files | Held for damaged files, also on two stores at once (direct) | Held |
| D9 | **Breached**: txn 12. That is beside DDL. Held across failovers, power cuts and restores | Held across failovers, power cuts and restores. DDL on a sequence's table was not checked | Held in the runs. But see setval behind an ALTER† | **Breached**: waits that are left out†. Held in the runs | **Breached** at 7545b96: waits that are left out†. Held in the runs | Held | Held | Held |
| D10 | Held: amid failovers, a user that was created could log in, and one that was dropped could not. Defaults, and users in backups, were not checked | Held for users. Defaults, and users in backups, were not checked | **Breached**: users vanish†. Users and defaults survived a failover (direct) | **Breached**: missed secret†. Held in the runs, and a user was in both restores (direct) | **Breached**: missed secret†. Users and defaults survived a failover (direct) | **Breached**: missed secret†. Held in the runs | **Breached**: missed secret†. Users and defaults survived a failover (direct) | **Breached**: missed secret†, users of a slow clock† |
| I1 | Held: every run, with clients that stay with a deposed primary. Clocks that drift were not checked | Held. Clocks that drift were not checked | Held. Clocks that drift were not checked | Held. Clocks that drift were not checked | Held. Clocks that drift were not checked | Held. Clocks that drift were not checked | Held, also for nodes with very different uptimes (direct). Clocks that drift were not checked | Held. Clocks that drift were not checked |
| I2 | **Breached**: pool 1, backup 1. Held in the runs, with torn, frozen and refilled memory nodes | Held, also with flipped bits and after a second restore. But see D5 | Held, also with flipped bits and a second restore | Held, also with flipped bits and a second restore | Held, also with flipped bits and a second restore | Held | Held | Held |
| I3 | **Breached**: txn 3, sql 3, txn 8. Held in the runs for rows whose primary key stays | Held, also for keys that are moved or used again (`lockers`, `accounts`) | Held, also for keys that move or are used again | Held | **Breached**: join mixed two versions†. Held in the runs | Held | Held | Held |
| I4 | **Breached**: txn 4. Held in the runs otherwise | Held. A rewrite by the reading transaction itself was not checked | Held. Needless `40001`s are under Q1 | Held | Held, also beside folds while single threads were paused, and for a write that changes no value (direct) | Held, also for bulk writes beside folds (direct) | Held, also beside splits and merges while single threads were paused (direct) | Held |
| I5 | Held: every run, with ranges and absent keys | Held | Held | Held | Held | Held | Held | Held |
| I6 | **Breached**: txn 2. Held in the runs | Held | **Breached**: bound write missed an index†. Held in the runs | Held | Held | Held | **Breached**: index of a released leaf†. Held in the runs | **Breached**: index after a release†. Held in the runs |
| I7 | **Breached**: txn 5. Held for 298,000 spilled locks | Held, also for spilled locks. SKIP LOCKED beside a build was not checked | Held, also for spilled locks and across savepoints | Held | Held | Held | Held | Held |
| I8 | **Breached**: txn 7 | Held for cycles of row locks. The 5 ms and the order of waiters were not checked | Held for row locks: ten sleepers in order, and a cycle ended within 0.5 s (direct). The 16 overtakings were not checked | Held for cycles of row locks. The order of waiters was not checked | Held for row locks, and the order of ten sleepers (direct). The 16 overtakings were not checked | **Breached**: many victims† | **Breached**: many victims†. Every wait ended among 400 sessions that locked rows and tables at random (direct) | **Breached**: many victims†. A cycle was found (direct) |
| I9 | Held: snapshots of up to 55 s, and one run over 6.4 GiB of log. No snapshot came near 8 GiB | Held for the snapshots of the runs, none of which came near 8 GiB | **Breached** at 0813d980: overlapping snapshots. Its test passes at 9947fe0b and 06188e3e. No snapshot came near 8 GiB. One `72000` in 13012 came while the primary's disk hung, as documented | Held. No snapshot came near 8 GiB | Held. No snapshot came near 8 GiB | Held. No snapshot came near 8 GiB | Held. No snapshot came near 8 GiB | Held. No snapshot came near 8 GiB |
| I10 | Held: DROP, TRUNCATE and rewrites in every run, through refills, repairs and backups | Held | Held | **Breached**: leaked leaf†. Held in the runs | **Breached**: leaked leaf†. Held in the runs | **Breached**: leaked leaf made young†. Held in the runs | **Breached**: leaked leaf made young†. Held in the runs | **Breached**: leaked leaf made young†. Held in the runs |
| W1 | **Breached**: pool 4. That is an error. No wait for a memory node came near 60 s in the runs, which were far from full load | Held, far from full load | **Breached**: misses on a narrow link†. Held in the runs, far from full load | **Breached**: misses on a narrow link†. Held in the runs | **Breached**: misses on a narrow link†. Held in the runs | **Breached**: misses on a narrow link†. Held in the runs | **Breached** at 22bcb8f: misses on a narrow link†. Held in the runs | Held. See 18001 |
| W2 | Held: with only memory nodes or etcd at fault, commits never paused for long. At 150,000 a second the 1 s held in four rows of five; `memory-killed` took 4.3 s, in a run that was behind before its fault | Held at the rate of the runs. The standard rig was not run | **Breached**: frozen among slow ones†. In the runs commits paused for 0.1 s at most. The standard rig was not run | Held at the rate of the runs | Held at the rate of the runs | Held at the rate of the runs | Held at the rate of the runs | Held at the rate of the runs |
| W3 | Held: with one node or one zone lost, commits paused for 1.8 s at most, on a busy machine. At 150,000 a second the 1 s is unsettled: 0.06, 1.2 and 2.6 s, the last two in runs that were behind before their faults | Held at the rate of the runs, judged at 5 s. The standard rig was not run | Held: commits paused for 1.5 s at most, judged at 5 s. The 1 s on the standard rig was not checked | Held at the rate of the runs, judged at 5 s | **Breached**: keeper smaller than a commit. Held in the runs, judged at 5 s | **Breached**: small keeper†. Held in the runs | **Breached**: small keeper†. Held in the runs | **Breached**: small keeper†, lagging store on a narrow link†. Held in the runs |
| W4 | **Breached**: log 6, log 1, log 7. Held for a primary that is killed, frozen or wholly cut off | **Breached**: log 6b. Held in the runs, also for a primary that reaches only a minority, and for keepers that are apart while they have the log | Held, also under lasting partial partitions. What is left of log 6b is under H1 | Held | Held | **Breached**: doubted keepers†. Held in the runs | **Breached**: doubted keepers†. Held in the runs | **Breached**: doubted keepers†. Held in the runs |
| W5 | **Breached**: promises 4. Held with keepers that are dead, frozen or cut off (judged at 15 s) | Held since ded7082, judged at 15 s: 5 hangs of most disks in 9420, and 2 in 9421. Before that, 9407 and 9408 showed promises 4 | Held: judged at 15 s in the runs, and once at 5 s (direct) | Held, judged at 15 s | **Breached**: 7.8 s for a number beside hung disks. With frozen keepers, 25 kinds of request had their answer within 4.2 s (direct). See 15008 | Held | Held. See 17027 | Held |
| W6 | **Breached**: promises 2, promises 3, pool 3, pool 2, txn 6, simulation 2, log 5 | **Breached**: hung spill, impatient writers. No statement of the second checker waited over 42 s | **Breached**: very narrow link, of 12 Mbit/s or less. Four statements took 67 to 75 s: see the failed runs | **Breached**: commit on a very narrow link†. Two statements took 66 and 75 s: see the failed runs | **Breached**: long rows at an old snapshot, commit on a very narrow link. Two statements took 70 and 73 s: see the failed runs | **Breached**: commit on a very narrow link†. See 16004 | **Breached** at 22bcb8f: commit on a very narrow link†. Under a cache of 1 MiB one build took over 60 s, 5 times of 5: see 17028 | **Breached**: link that narrows under load†, slow rounds†. See 18001 |
| W7 | **Breached**: pool 4, txn 11. The runs saw only the 0A000 of Q1 | Held | Held | Held | Held | Held | **Breached** before 376fea3: split meets a merge. Held in the runs | Held |
| W8 | **Breached**: log 10. Switchovers under load held. Upgrades were not checked | Held for switchovers under load. Upgrades were not checked | Held for switchovers and SIGTERM. From 3e16284 there is no upgrade node by node (format 3 against 4: tried, and operating.md says to stop all); the data came through | Held for switchovers and SIGTERM. Upgrades were not checked | **Breached**: handover to a former name†. Held in the runs. Upgrades were not checked | Held. Upgrades were not checked | Held. Nodes of 978031b and 22bcb8f worked together (direct). The order and the pauses of an upgrade were not checked | **Breached**: switchover on a long link†. Upgrades were not checked |
| B1 | **Breached**: log 4. Refusals and recovery held with stalled flushers and full disks; the 5 s were not judged | Held, also beside a dead keeper. The 5 s were not judged | Held, also beside a dead keeper. The 5 s were not judged | Held. The 5 s were not judged. But see the COMMIT of 13012 | Held. Once the log or the disks were full, 25 kinds of request had their answer within 0.5 s (direct) | Held | **Breached**: stores go by their own limit. Held in the runs | Held |
| B2 | **Breached**: store 3, log 3, log 9. Held for a migration while the log fills, and for flushers that stall for a minute | Held, also after restarts and a failover on full disks | Held, also after restarts on full disks | Held | **Breached**: reads behind a change in doubt. Held with a full log and full disks | **Breached**: schema change beside hung disks†. Held in the runs | **Breached**: schema change beside hung disks. Held in the runs | **Breached**: schema change beside hung disks†. Held in the runs |
| B3 | Held: the log's size at each refusal. The cost of building a page was not checked | Held for the log's size. The cost of building a page was not checked | Held for the log's size. The cost of building a page was not checked | Held for the log's size | Held for the log's size | Held for the log's size | Held for the log's size | Held for the log's size |
| B4 | **Breached**: log 4, log 3 | Held | Held | Held | Held | Held | **Breached**: limit lowered after a crash. Held in the runs | **Breached**: lowered log limit†. Held in the runs |
| B5 | **Breached**: backup 2. Held for a full archive | Held for a full archive | Held for a full archive | Held for a full archive | Held for a full archive | Not checked | Held for a full archive | Held for a full archive |
| H1 | **Breached**: log 2, log 6b, log 12, disks 3. Every run healed | **Breached**: log 6b, log 12. Every run healed | **Breached**: log 6b†. Every run healed | **Breached**: log 6b†. Every run healed | **Breached**: log 6b†. Every run healed | **Breached**: log 6b†. Held in the runs | **Breached**: limit lowered after a crash, log 6b†. Every run healed | **Breached**: lowered log limit†, log 6b†. Service returned in every run |
| H2 | **Breached**: sql 1, sql 2, security 3, security 4, security 5, security 6, security 7, security 2, security 13. No node ended by itself in the runs | **Breached**: security 11. No node ended by itself in the runs, which sent no hostile statements | Held: no node ended by itself. No hostile statements were sent | Held. No hostile statements were sent | Held. No hostile statements were sent | Held. No hostile statements were sent | Held. No hostile statements were sent | Held. No hostile statements were sent |
| H3 | **Breached**: log 8, promises 2. Held with etcd dead, frozen or wiped, and with the database nodes' disks wiped or full | **Breached**: hung spill. Held with etcd dead, frozen or wiped, and with the database nodes' disks wiped, full or hung | Held: etcd dead, frozen or wiped; the database nodes' disks wiped, full or hung | Held | Held. A node that has missed replacements of keepers can now [need etcd or the operator](../docs/guide/security.md#a-keeper-that-claims-to-be-alone), which was not tried | **Breached**: doubted keepers†. Held in the runs | **Breached**: doubted keepers†. Held in the runs | **Breached**: doubted keepers†. Held in the runs |
| H4 | Held: memory nodes joined and were drained, and refills were slowed and struck, also with more data than remote memory | Held | Held | Held | Held | Held | Held | Held |
| H5 | Held: stores returned behind the log, and were struck while they caught up | Held | Held | Held | **Breached**: keeper smaller than a commit. Held in the runs, and for compound faults that outlast the log (direct) | Held | Held | Held |
| H6 | **Breached**: store 4. Held with two stores dead or wiped | Held with one or two stores lost | Held | Held | Held | Held | Held | Held |
| H7 | **Breached**: clients 4 | Not checked by the runs. No known issue breaks it | Not checked. Missed split† touches it | **Breached**: inner node without a place†. Held for one change that did not apply, across a failover, a wiped store, a kill of all nodes and a release beside a dead store (direct) | **Breached**: inner node without a place†, release without a proof†. Held for one change that did not apply, amid faults (direct) | **Breached**: release without a proof† | **Breached**: release without a proof†, released bookkeeping†, index of a released leaf† | **Breached**: release without a proof†, index after a release†, a table without its tree† |
| H8 | Held: at the end of each extended run all tables were dropped, and the database shrank to under 1 MiB | Held | Held: 4 pages were left after each run of the second checker | Held | Held | Held | Held, also for a database of 563 MiB that was dropped just before a failover (direct) | Held |
| S1 | **Breached**: store 1, store 7, log 11, promises 2, promises 3. Held for a node that is dead, frozen or cut off | Held in the runs, also amid copies and partial cuts. Only the verdict was judged, not the cause that it names | **Breached**: flapping link, missed split†, roster of the old cluster†, name at another address†. Held in the runs, also for operators who act at once | Held | **Breached**: wall clock set back†. Held in the runs. A store's hung disk took 5 to 7 s to be named (direct) | Held in the runs | Held in the runs | Held in the runs |
| S2 | Held: at the end of each extended run, once the clients had stopped. Not checked under load | **Breached**: security 15. Held in the runs, but see 9422 | **Breached**: roster of the old cluster†, node gone for good†. Held in the runs | **Breached**: forgotten node comes back. Held in the runs | **Breached** at 7545b96: forgotten node comes back†. Held in the runs | Held in the runs | **Breached**: roster without an id†. Held in the runs, and under load (direct). See 17105 | **Breached**: roster without an id†. See 18013 |
| S3 | Not checked, beyond use of the views to find sessions to end | Not checked, beyond use of the views | Held for `pg_stat_activity`, `pg_locks`, `pg_blocking_pids` and a size behind a lock (direct). The other views were not checked | Not checked | Held for `pg_stat_activity`, `pg_locks`, `pg_blocking_pids` and a size behind a lock (direct) | Not checked | Held for `pg_stat_activity`, `pg_locks`, `pg_blocking_pids` and a size behind a lock (direct) | Held for `pg_stat_activity`, `pg_locks`, `pg_blocking_pids` and a size behind a lock (direct) |
| O1 | **Breached**: log 1, log 7, store 9. Held for new names and addresses, also amid storms of faults | Held, also for keepers that return under their old names | **Breached**: name at another address†. Held in the runs, also for keepers that return under their old names | Held | **Breached**: drained store with a second address†, name of a removed store†. Held in the runs | Held | Held | Held |
| O2 | Held: a disk was lost during replacements. That failed at 790d261 | Held | Held | Held | Held | Held | Held | Held |
| O3 | Held: orders were given and aborted, also amid storms of faults | Held | **Breached**: name at another address†. Held in the runs | Held | **Breached**: the same†. Held in the runs | **Breached**: former keepers†, removed directory in a successor's place†. Held in the runs | **Breached**: former keepers†, and at 22bcb8f removed directory in a successor's place†. Held in the runs | **Breached**: former keepers†, two stores without a birth†, orders about a keeper with two spellings†. Held in the runs |
| K1 | Held: each restored cluster was one snapshot of the record | Held | **Breached** for users: users vanish†. Each restored cluster was one snapshot of the record | Held | Held | Held | Held | Held |
| K2 | Held: chains of incremental and resumed backups, restored onto 3, 4 or 7 stores. But see backup 1 | Held | Held | Held | Held | Held | Held | Held |
| K3 | **Breached**: backup 2. Held for servers and nodes that die, freeze, fill up or lose power | Held for servers and nodes that die, freeze, fill up or lose power. See 9404 | Held | Held | Held | Held | Held | Held |
| K4 | **Breached**: backup 12. Held for a wiped server | Held for a wiped server | **Breached**: backup 20†, backup 19†. Held for a wiped server | Held for a wiped server | Held for a wiped server | Held for a wiped server | Held for a wiped server | Held for a lost server |
| K5 | **Breached**: backup 5, backup 6, backup 9. Held in the runs, which allow for the whole episode of faults and 1 s | Held, allowing for the whole episode of faults and 1 s. Slow clocks were not checked | **Breached**: backup 19†. Held in the runs, which allow for the whole episode of faults and 1 s | **Breached**: times without a witness†. Held in the runs, which allow for the whole episode of faults and 1 s | **Breached**: times without a witness†. One restore was refused: see 15031 | **Breached**: times without a witness†, a time after a lone copy†, keepers spelled in two ways†. One restore was refused: see 16014 | **Breached**: times without a witness†, a time after a lone copy†, keepers spelled in two ways†, a restore that lacks the last commits before a kill†. Held in the runs | **Breached**: times without a witness†, two old disks of five†, a time after a lone copy†, spellings that cannot be looked up†, a time before an empty disk†, a failover without notes†. No restore in the runs was wrong. See 18101 |
| K6 | **Breached**: backup 3, backup 11. No gap in the runs | Held | Held | Held | Held | Held | **Breached**: a restore that lacks the last commits before a kill†. No gap in the runs | **Breached**: two old disks of five†. No gap in the runs |
| K7 | **Breached**: backup 15, backup 18, backup 7, backup 1 | **Breached**: backup 15b. Held for a second restore under the same id. Damaged backups were not checked | **Breached**: roster of the old cluster†. Held for a second restore under the same id. Damaged backups were not checked | **Breached**: backup 15c†. Held for a second restore under the same id | **Breached**: backup 15c†. Held for a second restore under the same id | **Breached**: backup 15c†. Held for a second restore under the same id | **Breached**: backup 15c†. Held for a second restore under the same id | **Breached**: backup 15c†. Held for a second restore under the same id |
| K8 | **Breached**: backup 4, backup 8. What expiry kept in the runs could be restored | Held: what expiry kept could be restored. `--keep-days` was not checked | **Breached**: backup 20†. What expiry kept could be restored. `--keep-days` was not checked | Held: what expiry kept could be restored. `--keep-days` was not checked | **Breached**: expiry by one fast clock†. What expiry kept in the runs could be restored | **Breached**: two clocks†. What expiry kept in the runs could be restored | **Breached**: two clocks†, the only clock†, expiry across histories†. What expiry kept in the runs could be restored | **Breached**: the only clock†. What expiry kept in the runs could be restored |
| V1 | **Breached**: store 6 | Not checked, beyond a `verify` after damage. No known issue breaks it | Held for one flipped byte (direct), and after `damage_disk` | Not checked, beyond a `verify` after damage | Held for one flipped byte (direct), and after damage | Not checked | **Breached**: index of a released leaf†. Held for one flipped byte (direct) | **Breached**: index after a release†, a table without its tree†. Held for one flipped byte (direct) |
| V2 | **Breached**: backup 13. No false alarm in the runs | Held | **Breached**: backup 21†. No false alarm in the runs | Held | Held | Held | Held | Held |
| C1 | **Breached**: promises 1, txn 10, txn 4. Builds and rewrites beside writers lost nothing in the runs | Held, also for statements that wait behind a change (`tariffs`) | **Breached**: bound write missed an index†. Held in the runs, also for a prepared `SELECT *` and moving keys beside DDL | Held | **Breached**: column numbers move†. Held in the runs, and beside PostgreSQL across 164 failovers (direct) | Held | Held | Held |
| C2 | Held: beside a client that breaks them, for UNIQUE, CHECK, VALIDATE and NOT NULL | Held | **Breached**: bound write missed an index†. Held in the runs | Held | Held | Held | Held | Held |
| C3 | Held: `migrate`, amid failovers, cancels and terminations | Held | Held | Held | Held | Held | Held | Held |
| C4 | **Breached**: txn 7, txn 5. The 40 ms were not checked | **Breached**: nextval waits. The 40 ms were not checked | **Breached**: nextval behind a waiting change†, payments behind a held batch†. The 40 ms were not checked | **Breached**: held for other tables†. The 40 ms were not checked | **Breached** at 7545b96: held for other tables†. The 40 ms were not checked | Held. The 40 ms were not checked | Held. The 40 ms were not checked. See 17007 and 17028 | Held. The 40 ms were not checked |
| M1 | **Breached**: security 9, security 8, security 12, security 3, security 4, security 5, security 6, security 7. Held in the runs | **Breached**: holes of writers. Held in the runs | Held in the runs. No attack was tried | Held in the runs. No attack was tried | Held in the runs. No attack was tried | **Breached**: old schemas of idle sessions†. Held in the runs | **Breached**: old schemas and old tables of idle sessions†. Held in the runs | **Breached**: old tables of idle sessions†. Held in the runs |
| M2 | **Breached**: security 8, security 12. In the runs, a memory node of 24 MiB had 59 MiB, against 58.4 | **Breached**: promises 5. Held in the runs | **Breached** at 0813d980: seed 13002 (promises 5). Held in all runs on later commits; 13012 had 49 MiB with the same capacity | Held | Held | Held | Held | Held |
| M3 | **Breached**: sql 10, sql 1 | Held for write sets and locks that spill. The limits were not checked | Held for write sets, locks and a sort that spill, and for the limits on keys and rows. The other limits were not checked | Held for write sets and locks that spill | Held for write sets and locks that spill, and for the limits on keys and rows (direct) | Held for write sets and locks that spill | Held for write sets and locks that spill, and for the limits on keys and rows (direct) | Held for write sets and locks that spill, and for the limits on keys and rows (direct) |
| X1 | **Breached**: sql 2, pool 3. In the runs no cancelled write was there; the second was not judged | **Breached**: hung spill. In the runs no cancelled write was there; the second was not judged | Held: a timeout and a cancel request ended a running statement within a second (direct); no cancelled write was there | Held for the fate of transactions | Held, also for the second (direct) | Held for the fate of transactions | Held, also for the second (direct) | **Breached**: cancel without a lease†. Held otherwise (direct) |
| X2 | **Breached**: promises 2. Held for the fate of transactions | **Breached**: hung spill. Held for the fate of transactions | **Breached**: chain denied its commit†. Held in the runs | Held for the fate of transactions | Held | Held for the fate of transactions | Held | Held |
| X3 | **Breached**: pool 3. Also seen with hung keepers' disks. The timeouts were not checked | **Breached**: hung spill. Not checked by the runs | Held for a closed connection, `lock_timeout` and both idle timeouts (direct). A machine that vanishes was not checked | Not checked | **Breached**: wall clock set back†. Held for a closed connection, the three timeouts, and a machine that vanished, after 25.1 s (direct) | Not checked | Held for a closed connection, the three timeouts, and a machine that vanished (direct) | Held for a closed connection and the timeouts (direct) |
| Z1 | Not checked by the runs, though all their links were encrypted | Not checked by the runs, though all their links were encrypted | Held for the refusal to listen without a secret (direct). The traffic was not checked | Not checked | Held for the refusal to listen without a secret (direct). The traffic was not checked | Not checked | Held for the refusal to listen without a secret (direct). The traffic was not checked | Held for the refusal to listen without a secret (direct). The traffic was not checked |
| Z2 | **Breached**: security 10, security 14. Each node did all its work with its role's key alone | **Breached**: security 10. Each node did all its work with its role's key alone | **Breached**: replayed seals†. Each node did all its work with its role's key alone. No attack was tried | **Breached**: replayed seals†, lone keeper† | **Breached**: replayed seals†, and at 7545b96 lone keeper† | **Breached**: replayed seals† | **Breached**: replayed seals† | **Breached**: replayed seals† |
| Z3 | **Breached**: security 2 | Not checked by the runs. No known issue breaks it | Not checked, beyond wiping etcd | **Breached**: forgotten node comes back. Held otherwise: while values in etcd were replayed, swapped, damaged and deleted, 12 failovers took 2.1 s at most, and no dropped user or old password came back (direct) | **Breached** at 7545b96: forgotten node comes back†. Held while values in etcd were replayed, swapped, damaged and deleted (direct) | Not checked | Not checked | Not checked |
| Z4 | **Breached**: simulation 1 (passwords). No write by a read-only user was found | **Breached**: security 10. Not checked by the runs | Held for a wrong password, a new user's attempts to manage users, and no password on any disk (direct). The demand for TLS was not checked | Not checked | Held for a wrong password, a new user's attempts to manage users, and no password on any disk (direct). The demand for TLS was not checked | Not checked | Held for a wrong password, a new user's attempts to manage users, and no password on any disk (direct). The demand for TLS was not checked | Held for a wrong password, a new user's attempts to manage users, and no password on any disk (direct). The demand for TLS was not checked |
| Z5 | **Breached**: security 1. Held for a user who does not reconnect during the commit | Held, also for users who reconnect during the commit (`revocations`) | Held, also for users who reconnect during the commit | Held | Held | Held | Held | Held |
| Z6 | **Breached**: security 8, security 12, security 15 | **Breached**: security 11, security 15. Held for calls that are broken off | Held for `/metrics`, `/status`, the log, and random bytes at the ports for nodes and clients (direct). Floods were not checked | Not checked | Held for the monitoring port, the log, and random bytes at the ports (direct). Floods were not checked | Held for calls that are broken off | Held for the monitoring port, the log, and random bytes at the ports (direct). Floods were not checked | Held for the monitoring port and the log (direct). Floods were not checked |
| Q1 | **Breached**: promises 1, sql 3, sql 4, sql 10, sql 12, txn 12 | **Breached**: prepared time literals, nextval waits, do nothing waits, serial limit. Held for the statements of the workloads | **Breached**: fold counted as a change, unique key did not wait, new Parse with old types†, young user†, bound write followed a name†, rollback released a sequence†, setval behind an ALTER† | **Breached**: waits that are left out†, lock beside a fold†, new password closes sessions† | **Breached**: join mixed two versions†, header of an empty COPY†, and at 7545b96 those of check 7† | **Breached**: a cycle of queue order† | **Breached**: a cycle of queue order†, subquery after a wait†, a refusal inside a savepoint† | **Breached**: a cycle of queue order†, subquery after a wait†, set_config beside ORDER BY†, spellings of a zone†, head of a pipeline† |
| Q2 | **Breached**: promises 1, sql 4, sql 12 | Held for the checkers' own clients and pgbench, with pipelines and COPY. Other drivers were not checked | **Breached**: new Parse with old types†, old definition†. Held for psycopg, pgbench and the checkers' clients. JDBC was not checked | Held for psql, psycopg, pgbench and the checkers' clients | **Breached**: column numbers move†. Held for psql, psycopg, pgbench and the checkers' clients | Held for the checkers' clients | **Breached**: a reply behind†, drivers after a refusal†. Held for the checkers' clients | **Breached**: refused Sync of a pipeline†. Held for the checkers' clients |
| Q3 | **Breached**: backup 16, clients 5, clients 1, clients 6 | **Breached**: foreign conditions. Not checked by the runs | Not checked | Held: 150,000 rows arrived whole or not at all, in and out, while nodes were killed, and 14 conditions through `postgres_fdw` gave PostgreSQL's rows (direct) | Held amid kills, in and out, and through `postgres_fdw` (direct) | Not checked | Not checked | Not checked |
| U1 | Held: `make demo` on a system that had the packages of both commands already | Not checked | Not checked | Held at 8555367, on a system that had the packages already | Not checked | Not checked | Not checked | Not checked |
| U2 | **Breached**: it passed once, in 24 minutes on a busy machine, but its simulation fails 9 of 60,000 fresh seeds, two of them only now and then | Not checked | Not checked | Not checked, beyond 1,000 fresh seeds of the simulation at 8555367, which passed | Not checked | Not checked | Not checked | Not checked |
| U3 | **Breached**: backup 18, backup 17. The README's session, `down` and `up` held | Not checked | **Breached**: roster of the old cluster†, users vanish†, node gone for good†, old definition†. `down` and `up` kept the data (direct) | **Breached** at ee26b1d: the guide did not say that `drain-memory --dir` forgets no database node, as it now does. The README's session, `down` and `up`, four orders, a switchover, backups and two restores worked (direct) | Held for the README's session, `down` and `up`, orders, a switchover, backups and restores (direct) | **Breached**: stop beside a hung archive† | **Breached**: stop beside a hung archive†. `down` and `up` kept the data (direct) | **Breached**: stop with log for a hung archive†. `down` and `up` kept the data (direct) |

## Guessing how 0.3.0 breaks

Someone who wrote none of the code read the new features and tried to break them on real processes, on builds from e6c353db to 069571f9 and a busy machine.
The scripts are not part of the project. Disks never lost power, no link was cut, and no clock was changed.

| What | How | Outcome |
|---|---|---|
| Foreign keys, shared locks, `ctid`, new types | Some 70 stories of up to five sessions, beside PostgreSQL 15 | **Two wrong answers, both fixed.** A write by `ctid` changed a row that had changed while it waited. FOR KEY SHARE did not keep a unique key that nothing referred to. Open: a key that waits |
| Partial and expression indexes | 23,000 generated statements, beside PostgreSQL | No difference |
| Pipelines | 17,000 generated ones with DDL, savepoints and errors, beside PostgreSQL | No wrong row. Some got another of two errors that both applied, or `55006` beside a deferred check |
| The standby, short commits, users, restores to a time | Seven runs with some 180 faults: lost and frozen zones, lagging standbys, memory nodes that hand over, wiped disks, orders and `configure` amid failovers. Beside 4 million payments ran folds, DROP, DDL and foreign keys at every level. Each run ended with two restores | Nothing lost or stale, no orphan, and each restore exact. A run before these found no primary after a restart, which ab532670 fixed |
| What a reply depends on | 16 kinds of commit, with two keepers frozen | No reader was shown one early |
| The upgrade from b691af1 | After a kill, with a keeper behind, away or wiped, and with some or all nodes killed during the takeover | Nothing lost. With a keeper away or wiped it waits for the operator, as documented. The refusal to restore an old backup to the archive's end named a wrong cause, which is fixed |
| Old disks | One put back with `--trust-disk` left on, also with etcd wiped; all put back under a warm standby | It refused the first, and served no page of the abandoned timeline |
| Repair, the archive's setting, aliases | Bad redo in a parent and in a partial index; an archive that moved and paused; dropping databases and aliases in use | Right answers or refusals. Discarded parents leave orphans |

## Random faults on 0.3.0

Someone who wrote none of the code recorded clients under faults, and judged the record. The machine ran the whole suite meanwhile, at a load of 70 to 110 on 32 cores.

| Commit | Checker | Runs | Failed | Faults | Transactions |
|---|---|---|---|---|---|
| 742f466b | The second checker, seeds 540811 to 540818 | 8 | 1 | 375 | 1,080,741 recorded |
| 742f466b | `test/chaos`, seeds 540901 to 540909. Eight had zones, and two of those ran flat out | 9 | 0 | 209 | 753,328 recorded, and 416,605 payments |
| 742f466b | `bench/zone_loss` on a small rig: twice flat out, and once with 2,000 clients | 3 | 1 | 12 | 1,228,480 payments, each answer checked |
| 742f466b | Zones lost amid batches of 45,000 parents and children, beside a partial unique index, by a script that is not part of the project | 1 | 0 | 12 | 20,075 |
| 742f466b | The second checker with seed 540819, and `test/chaos` with 540910 | 2 | 0 | 113 | 564,798 recorded, and 412,897 payments |
| b942d905 | The same four kinds, in 3, 3, 2 and 1 runs | 9 | 0 | 187 | 871,268 recorded, and 1,287,863 payments |

No run lost data or gave a wrong answer. These runs failed:

- **540817.** A scan of over 200,000 rows, by the table and then by an index, had not ended after 75 s. The cache had 1 MiB, and the statement had made 34,000 misses and
  779,000 hits by then. So it was slow and not stuck, like [the earlier ones](#the-statements-of-over-60-s).
  One rerun before 0.4.0 settled nothing. No statement took over 7.4 s, but after some 20 s all keepers restarted, one of them wiped, and the cluster then waited for its operator.
- **The first run of `zone_loss`** did not take all its steps. A memory node that got SIGTERM had not stopped 44 s later. In a rerun it took 61 s and sent no page, since the others were full.
  That is the known issue "hand-over without room". The books balanced.

In 540811 and 540813 all promises held, and the checker then failed to delete an archive that the nodes were still writing.

| Promise | Verdict |
|---|---|
| N1 | Held. The longest delay was 0.96 s after a zone was killed, and 2.3 s after one was frozen, at about half of the peak. Flat out it was 4.1 s once, when the frozen zone was replaced after 3 s |
| N2 | Held in 11 of 15 tries, in 6 to 12 s. Five of the 15 were direct, flat out and mostly with TLS, and all of those held. In two tries the standby had just crawled twice itself, and declined for 40 s as failover.md says. In two more the primary was still there after 15 and 20 s. Standbys need 50% of the processor in two trials in a row, and got as little as 52% in those that they passed. So the busy machine is the likely cause, but a failed trial is not logged |
| N4 | Held for 2,000 connections that all logged in again three times. 10,000 were not tried |
| N5 | Held for foreign keys and unique partial indexes. With one foreign key taken out, the workload `invoices` reports orphans |

### The tests that changed

The tests that were changed or deleted since b691af1 were compared with what they had been. Those of the signed head, the archive's times and the election were replaced
along with their designs, and were compared only by name. All 55 planted bugs still apply, but were not built. Strictness had been lost in four places:

| Test | What was lost | Now |
|---|---|---|
| `test_verify_hangs.py` | It waited for any request to a database node, and a standby now sends four a second. So the fault could come before `verify` had asked | It matches the request's kind again |
| `quarantine_test.cc` | The releases beside a late store, a dead writer and a rival went with the old way to release | `test_bad_redo.py` has them on real processes, though it cannot choose the rival's moment |
| The simulation's operator | It vouches for disks also when one is only old or damaged, where H3 allows that only beside an empty one | `test_operators_word.py` demands that an old disk needs no word. The simulation is unchanged |
| `test_an_idle_keeper_stops_while_the_disk_of_its_archive_hangs` | It passed, and is now expected to fail, since an idle log has ticks to archive | Still open, as "stop with log for a hung archive" |
