# Running the tests side by side

**In short.** `make test` took 43 minutes on 32 cores, because its stages ran in turn and pytest left most cores idle. Now the
clusters get half of the cores and all computation gets the other half, the results of the compiler and of clang-tidy are
cached across clones, and the few tests that depend on timing run alone. The tests, seeds and sanitizers stayed the same.
[A second round](#one-queue-and-less-work-under-the-sanitizers) then put the computation into one queue, and took work away from the sanitizers.

## Where the time went

These are single runs on 12 cores of a 32-core EPYC virtual machine. Its other cores were saturated, and stages overlapped, so
an idle machine needs less.

| Part | CPU-minutes from nothing | In a new clone, with warm caches |
|---|---|---|
| Build with ASan | 49 | 0.7 |
| Build with TSan | 35 | 0.6 |
| clang-tidy | 36 | 0.4 |
| CTest, optimised | 60, most of it for the cluster's seeds | the same |
| pytest | 55 or more; processes were sampled twice a second | the same |

With 12 workers, 1,325 pytest tests took 6,700 seconds between them, of which 540 were nine broken tests waiting for their limit.
So a worker uses about half a core. The 555 quickest took 81 seconds together, and the 60 slowest took 2,900. At the peak they held
6 GB of memory and 6.6 GB of disk, and no one test more than 1.9 GB of either. The largest process under TSan took 5.3 GB. The three
build folders take 4 GB.

## What each change gained

| Change | Gain by itself |
|---|---|
| One compiler cache for clones in any folder | All 672 units of the sanitizer builds were hits in another folder: 84 CPU-minutes became 1.4 |
| A cache of the units that clang-tidy has passed | 36 CPU-minutes became 0.4 |
| 12 pytest workers, not 6 | By arithmetic, 17 minutes become 9 |
| Computation beside the clusters | By arithmetic, the 9 minutes of pytest hide up to 140 CPU-minutes of it |
| Long tests first, and short queues at the workers | Before, the first worker ran out of tests after 508 s and the last after 701 s, though the broken tests were among the last |
| The check of the simulation's coverage first | It takes 194 s, and used to start after all other seeds |
| Lint first | A mistake in formatting shows after seconds, not at the end |

A folder's unit names its files by absolute paths, so in a new clone ccache must preprocess it before it finds the hit. That was
so for 184 of the 672, and is included above. Some 4,000 compilations filled 1.3 GB, so ccache's default of 5 GB is enough.

clang-tidy's cache is keyed by the program, its settings, the unit's command, and the text of every file that `clang-scan-deps`
says the unit includes. Hashing the preprocessed text would miss `NOLINT` comments and duplicate includes. Failures are not cached.

## Choices

- **Cores are divided by affinity, not by `nice`.** Each node starts a session of its own, and where Linux groups tasks by session,
  a nice value counts only within one. The price is that half of the cores idle during the last job.
- **No more than 12 workers.** All share one disk, on which even an idle cluster writes 144 MB as it starts. On 12 cores and beside
  a build, 12 workers failed no test through load. They now get 16 cores to themselves.
- **Only tests of 45 seconds or more go first.** Sorting all by length would start the nine fault runs together, each of which
  writes gigabytes. The others are shuffled by a hash of their names.
- **Tests that depend on timing run as all did before,** with one worker for six cores and nothing beside them. They were found by
  reading the tests for short limits, since none had failed.
- **No story moved into the simulation.** The three that wait longest take 123, 121 and 80 seconds and little CPU. Started first,
  they add 27 seconds to a run with 12 workers, and they use real processes or a frozen file system.

## Wrong guesses

- That the 4,096 seeds need about a minute. With the sanitizers' tests, CTest needs several times the CPU of pytest.
- That nine failures in the first run with 12 workers came from the load. A fake memory node still spoke an older version of the channel.

## On two cores

Each stage of tests ran on `fdec5275` as `make test` runs it on such a machine: confined to two cores, with `JOBS=2` and one pytest worker. All passed.
The stages ran on three pairs of cores side by side, and other work shared those cores. The programs were already built, and memory was not limited.

| Stage | Minutes |
|---|---|
| `cluster-test` | 114 |
| `thread-test` | 66 |
| `address-test` | 51 |
| `unit-test` | 37 |
| `timing-test` | 7 |

## One queue, and less work under the sanitizers

By version 0.4.0 `make test` took 35 minutes on 32 cores, and the promise is 30. The table above shows where: the sanitizers' tests need more than
three times the CPU of the optimised ones. Besides, a stage kept its half of the cores until its last test had ended.

All figures below were taken on a 32-core machine with a load average of 35 to 90, so they are good only for comparing with each other.

| Change | What was measured |
|---|---|
| Test files are compiled up to six at a time | Three batches with 16 files took 74 CPU-seconds, and the same files one by one 167. The 249 objects of tests became 57 |
| ThreadSanitizer gets only the tests that have a second thread | Those are 174 of 2,358. It also loses the cluster's 64 seeds, and 15 of 16 refused blocks in `refusals_test.cc` |
| AddressSanitizer gets a quarter of the seeds | The cluster's simulation has 64 there, not 256. The time saved was not measured by itself |
| Each C++ test is a job of one queue, and the layers have about twice the shards | Not measured by itself |
| 20 workers on the clusters' 16 cores, not 12 | Not measured. A worker uses about half a core, so 24 would leave a live node little slack |
| Sources are compiled up to nine at a time, not by folder | An edit of the planner compiles in 15 to 25 CPU-seconds, not 66. The slowest of eleven large units took 31 |

The last row is a cost to a build from nothing. There are 162 units in place of 106, and the planner's eight take 154 CPU-seconds together.
A batch of tests likewise makes the edit of one test slower: 17 to 32 CPU-seconds, against 5 to 20 for a file alone.

The first whole run was not a clean measurement. Fault tests and two more runs of the differential tests shared the machine, and most caches were cold.
The optimised build took 2:15, the tests on clusters 12:30 with 20 workers, and clang-tidy 19:28 on its eight cores. The queue was still busy after 26 minutes, so the aim of 17 is not shown.

### Which tests have threads

- **A list or a mark** was rejected, because a new test would escape by default.
- **Searching the tests' text** for `std::thread` would miss the threads that the code under test starts. The parser starts one for a long statement, for example.
- **Observing** was chosen. In the optimised build, the tests' `main()` stands in for `pthread_create`, and also counts the threads that are alive as a test begins.
  ThreadSanitizer skips only a test that was seen to pass without either, in this same run. If the record is missing, everything runs.

It errs towards running too much. The first test of a process that reads a system view has that parsed on a thread, and so counts. That caught the
longest cases of `refusals_test.cc`, which is why that file now does less under ThreadSanitizer. A test that starts a thread only by chance may be skipped in one
run and taken in the next. `make sanitize` runs all tests and seeds under both sanitizers.

### Units

A group of too many files is halved by a bit of a hash of each path, and again until it is small enough. Cutting a sorted list into nines would move files
between all later units whenever one is added. That would empty the compiler's cache, and take private functions out of the profile, which knows them by their unit.

Plain concatenation would not do for tests, since any two may both call something `Story`. So `cmake/join_tests.cmake` gives each file's unnamed namespace
an inner one. No test had to change, and all 18 programs list as many tests as before.

### The queue

The clusters still have cores of their own, because a compiler beside a live node is what makes a test fail by chance. A build or clang-tidy weighs half of the
other cores, and a C++ test weighs one. A test is not pinned to one core, since its threads must be able to race. When the clusters are done, the queue gets all cores.

## The contexts of zstd

Each chunk of the archive made a context of its own, which took an eighth of a sample of `backup_test`. With one for each thread, three of its slowest tests took 22.0 s of CPU instead of 27.2, in one run of the optimised build.
