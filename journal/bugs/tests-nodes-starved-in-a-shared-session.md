# Some of the tests' nodes got a hundredth of the processor that the others got

## How it showed

One run of `make test` on 0.5.0, with cold caches, failed three tests. In two runs of the chaos suite the primary changed during the load, before any fault.
In a test with separate nodes, `status` said that the database node got 23% of its processor time. Earlier runs had shown the first symptom too, and no logs were kept.

## Cause

We first took the suite for overloaded, with 20 workers on 16 cores. But that would hit every test alike, and all three failures were among the few whose nodes do not come from `spillway up`.

`spillway up` gives each node a session of its own. The other rigs started theirs as plain children, so they were in the session of `make`, with all pytest workers, clients and compilers.
With `sched_autogroup_enabled`, Linux gives each session one weight, and spreads it over the session's running threads, on whichever cores they are. So the compilers took the weight of those nodes although
they had cores of their own, and the more so with cold caches. Beside a busy node of `spillway up`, such a thread hardly ran.

## Fix

Each node that the harness or the chaos suite starts has a session of its own (`start_node`), and so has each pytest worker, for its clients. No limit of any test has changed, and no load is tried twice.

## What was measured

The chaos suite's cluster was started and loaded on four cores, beside the ordinary tests. Busy loops in the same session, confined to a fifth core, stood in for the compilers. Other work kept the machine busy.

| Loops | What had its own session | Seconds to start and load | Failed |
|---|---|---|---|
| 32 | Nothing | 11 to 38 | 0 of 16 |
| 32 | The nodes | 9 to 19 | 0 of 16 |
| 128 | Nothing | 97 to 215 | 2 of 4 |
| 128 | The nodes | 96 and 100 | 1 of 2, where psql could not log in |
| 64 | Nothing | 66 to 185 | 1 of 3 |
| 64 | The nodes, and the test with its clients | 19 to 28 | 0 of 5 |

The failures without sessions were `08007`, from keepers that did not take the log. No run changed its primary, so that this was the cause of those two failures in CI is an inference.
A primary that is silent for 0.8 s is replaced, and [one whose share varied](handover-on-a-shared-machine.md) could hand over as well.

## A wrong guess

A node that suspects a crawl keeps its workers awake for a second. So we thought that on a busy machine these trials might feed each other, and built shorter trials with rests between them.
But twelve idle database nodes used 0.4 cores with and without that change, beside 6 and beside 16 busy loops on five cores, and none crawled. Two nodes that did crawl used 2.3 s in place of 4.4.
That did not justify delaying a handover by up to 6 s, and the change was dropped.

## The search for others

`make paused-test` pauses the tests' nodes at random. CONTRIBUTING.md describes it. In its first use, about half of the tests ran with pauses of up to 0.3 s, and the others with up to 0.5 s.
The differential tests and those that depend on timing were left out. Four failed, all with the longer pauses.

| Test | Cause | What was done |
|---|---|---|
| `test_nor_for_the_original_whose_place_it_has_taken` | A keeper had archived a tail of 8 bytes before the first primary reached it. Expiry rightly removed that, and the test took it for the first log | Its fixture looks only at the log's files, and demands that there are some |
| `test_full_memory_nodes_keep_the_hot_set_through_scans` | Storage serves the misses of a memory node that is late (R4), and the test counts them | It runs apart from the load |
| `test_writes_get_class_53_and_reads_go_on` | One keeper is dead and another was paused, so the error was `53000` and not `53100` | It runs apart from the load |
| `test_healthy_means_that_a_wiped_store_has_its_pages_again` | Its load lost the connection, perhaps to a failover after two pauses in a row. The logs were not kept, and five more runs passed | Nothing |

A second search, over the tests that 0.5.1 changed, failed `test_a_present_keeper_stops_it_and_the_operator_keeps_its_log` twice in two runs. Its fixture killed a keeper whose store had not yet heard of the last replacement.
That store's testimony rightly stopped the primary, but named earlier keepers than the test expected. The fixture now waits for that keeper and its store, and seven runs with pauses passed.
