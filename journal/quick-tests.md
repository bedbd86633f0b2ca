# Running the tests side by side

**In short.** `make test` took 43 minutes on 32 cores, because its stages ran in turn and pytest left most cores idle. Now the
clusters get half of the cores and all computation gets the other half, the results of the compiler and of clang-tidy are
cached across clones, and the few tests that depend on timing run alone. The tests, seeds and sanitizers are the same.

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
