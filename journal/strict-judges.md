# Judges that had been loosened

A review listed tests that had been changed, and what the suites excuse (known-85 to known-98). Each was read again by someone who had not made the change.
None of the tightened tests failed.

| Row | What had changed | Verdict |
|---|---|---|
| 85 | Removed stores | **Partly restored.** Both tests require exit status 1. `Spreading.OfTwoDirectoriesFromBeforeThereWereIds*` has older directories. Still laxer: a removed directory runs until a keeper tells it, and one test drains a name of the abandoned history |
| 86 | Any change of a wiped store's shards excused one answer of `status` | **Tightened.** Only a gain does. The store may have been whole just before that, between two looks |
| 87 | The check of a replaced keeper's vote was skipped beside a frozen primary | **Restored.** It waits for the next primary, unless that keeper is brought back first |
| 88 | `status` was asked once after a wiped disk | **Restored.** For 2 s more it may tell of nothing but slowed commits |
| 89 | Greedy joins | **As strict.** Each test keeps a join that must be refused, under the same bound on memory |
| 90 | DELETE of a row with a lost chunk | **Restored.** It must fail for the other kind of damage, and if an index needs the value. Otherwise it commits, and the indexes must agree |
| 91 | A keeper that is spelled otherwise, and is down | **Restored.** The test is back, unchanged |
| 92 | Tests that went with their designs | **Partly confirmed.** The long link's test still exists, and is stricter: the far standby must lead. Two old disks, the jumped clock and the last seconds have successors that allow no refusal. The missed secret's are no longer expected failures. These four, and the unit tests of the archive's notes, the floors and the releases, were compared by their claims and not line by line |
| 93 | A release beside a rival | **Still laxer.** No test chooses the rival's moment |
| 94 | Bulk work gets up to 60 s | **Still laxer than the words of B1.** Only time in which the log is seen to hold a group back is excused. Five seconds for a whole statement would refuse every load that is faster than the flushers |
| 95 | Tests of timing run apart from the load | **The same limits.** Left so: other tests' load is not the same in two runs |
| 96 | Tests that compression or new formats had emptied | **As strict,** in the parts of the five commits that were read. They add text that does not compress, or force an index, and lower no bound. No search was made for further emptied tests |
| 97 | Excuses of the differential tests | The pair of row locks is no longer skipped, but must give the listed difference. The intervals' excuses cover only our refusals, never a value. The 3% cover `0A000`, and which of two failing operands is reached. The privileges were not judged here |
| 98 | What the real faults cannot show | **Partly closed.** `RepairInStatus.AnOrderAloneKeepsTheClusterFromBeingHealthy` has the overlooked order. A missing sync and clocks that drift by 4.7% are still tried only in the simulation |

## The operators who vouch for disks

H3 allows a wait only if no majority of the keepers has stayed up and one has an empty disk.

| Judge | It also allowed | It requires |
|---|---|---|
| `World` | A faulty keeper that it had never seen vote. Keepers that ran on, but said that they had no vote | A lost id. A sound keeper that has voted since its start has stayed up, whatever it says |
| `Scenario` | Any number of keepers to have stayed up, if `status` asked for the word | The same as `World` |
| `Truth::lacks_its_seat` | Any old or damaged disk | A lost id |
| The chaos rig | Any number to have stayed up | New processes for most storage nodes since the cluster was last whole |

The log's simulation passed so, and so did seeds 1 to 2,048 of the cluster's and the short chaos run on disks.

An id is also lost with a damaged `log/control`, and by going back to a copy from before a wipe. Both simulations still give the word then, which is more than H3 says.
