# Checking the log: a model, a simulation and planted bugs

**In short.** The protocol's rules were checked exhaustively in a small model, and the real code by sampling, on
simulated machines. Planting bugs showed that the first simulation was far weaker than its 8,000 passing seeds
suggested.

## Problem

A quorum log goes wrong only in rare orders of crashes, restarts and messages, which no test written by hand would think
of. A model can try every order, but it is not the code. A simulation runs the code, but tries only the orders that its
seeds draw. So we have both, and break each on purpose to see whether it notices.

## The model

The SPIN model in [spec/](../spec/README.md) found no error in the rules as built, and a lost commit for each of seven
rules that we then broke, including the second round of votes. Its first version needed 55 million states for one
restart. Erasing what a writer can no longer use, and letting keepers fail in order, brought that to 804,303.

## The simulation

The simulation (`test/simulation/`) passed 8,000 seeds at once, which proved less than it seemed. Planting bugs showed
that: one as gross as "acknowledge before the majority" survived to seed 291. Our guess is that with all 23 faults in
every run, most of a run was spent without a majority. Now each seed draws a subset of the faults, and the cluster is
often split between two rivals.

| Planted bug | First failing seed, with all faults in every run | With subsets | Seen as |
|---|---|---|---|
| Acknowledge before the majority | 291 | 3 | A read misses a commit |
| Do not wait out the lease | 730 | 3 | A stale read |
| Feed undurable log to the page store | 133 | 3 | A read misses a commit |
| A restarted node votes | 38 | 8 | Pages disagree |
| Free log before the checkpoint | not tried | 1 | Never heals |
| Write without syncing | 1 | 37 | Never heals |
| The longest log wins | 661 | 101 | Never heals |
| No cut at the divergence | 242 | 101 | A node never rejoins |
| Admit without catching up | 68 | 398 | Never heals |
| Admit without a proof | not in 2,048 | 1926 | A read misses a commit |
| No marker | not in 2,048 | **not in 2,048** | |

"Never heals" means that the cluster did not commit again after the faults had ended. That is mostly the protocol's last
line of defence at work: an election or a keeper that finds durable log missing refuses to go on. The seeds change with
any change to the code's timing; `test/simulation/planted_bugs/run` prints the current ones. Run again after pages had
been spread over more nodes, it found the first ten, the hardest at seed 1264.

The last bug, no marker, needs four epochs and a crash in the instant between a catch-up and its marker. SPIN finds it,
and a named test pins the rule, but it is not among the patches.

## Bugs in the real code, and what found them

- The history of epochs was never pruned when writers came and went quickly, since none stayed to say what was durable.
  Found by the test with 100 failovers. A writer now says so as it leaves.
- An append that overlapped the log's end in the middle of a group was taken, and cut off again at the next start. Found
  by the fuzzer in a minute. It takes a writer that contradicts itself, but "nothing is lost" was not true.
- A ballot with a history from the future gave the winner an invalid history. The fuzzer again.
- Recycling renamed a segment twice with no sync in between. A power cut that kept only the second renaming left one
  file under two names, so that freeing the old would have overwritten the new. Found once in about 20,000 seeds, and
  only because the count of files was one over the limit. ext4 keeps renamings in order, but nothing promises that.
- The throttle took hours to reach its error: see [back-pressure.md](back-pressure.md).

## Traps, and the tests that guard them

These are mistakes that other logs of this kind have made, or that are easy to make. The tests are in
`src/log/traps_test.cc`.

| Trap | Test |
|---|---|
| Choosing a log by length or promise | TheLongestLogOrTheHighestPromiseDoesNotWin |
| Not cutting at the divergence | ALogIsCutWhereItDivergesAlthoughItIsTheShorterOne |
| A cut that is not atomic | ACrashAtAnyMomentOfACutBringsNoOldLogBack |
| A write that the disk loses after a cut | AWriteThatIsLostAfterACutBringsNoOldLogBack |
| Cutting a marker that may have been committed | AMarkerThatTheNextWriterMakesItsOwnIsNotCut |
| Trusting a reused marker that an earlier writer committed | WhatAWriterWithAReusedMarkerFoundAbsentStaysAbsent |
| A repeated "elected" | ARepeatedElectedMessageCutsNothing |
| Trusting an inherited log too soon (figure 8 of the Raft paper) | AnInheritedTailIsNotTrustedBeforeTheMarkerIsCommitted |
| Recovery reads that do not fence | ARecoveryReadIsAnsweredOnlyByAKeeperThatIsFenced |
| Waiting for a hung node | RecoveryDoesNotWaitForAHungNode |
| Damage taken for the end | ADamagedRecordIsNotAnAbsentOne |
| A wiped or rolled-back voter | AWipedOrRolledBackNodeDoesNotVote |
| Creating a database by accident | EmptyDirectoriesAreNotANewDatabase |
| Going on after a failed sync | AFailedSyncStopsTheNode |
| Trusting what a killed process left in a cache | WhatAKilledProcessLeftUnsyncedIsSyncedAtStartUp |
| Voting before the sync, or not at all on a full disk | APromiseIsOnDiskBeforeTheBallotEvenIfTheDiskIsFull |
| Replacing a node in one step | AReplacementNeedsMajoritiesOfTheOldAndTheNewMembers |
| Giving a vote to a node that is still empty | `Replacement` in `src/log/keeper/rejoin_test.cc` |
| A dead node pinning the log | ADeadNodeDoesNotPinTheLog |
| Pages from the future | APositionThatIsUsedAgainWasNeverFedToAPageStore |
| A throttle without an end | TheThrottleEndsInAnError |

## The sizes of the models, and the rules that were broken

`log.pml` is explored exhaustively at these sizes, always with three keepers:

| Writers | Restarts, each perhaps with a lost or old disk | Entries in a log | States |
|---|---|---|---|
| 2 | 1 | 3 | 804,303 |
| 2 | 2 | 2 | 977,658 |
| 2 | 1, after all three have restarted | 3 | 3,884,691 |
| 3 | 0 | 3 | 1,507,151 |
| 4 | 0 | 2 | 12,512,937 |

A writer may also make a marker that it inherits its own, instead of adding one. `REUSE` lets each writer choose. It also
checks that what a writer has shut out with its marker is never committed later:

| Writers | Restarts, each perhaps with a lost or old disk | Entries in a log | States |
|---|---|---|---|
| 2 | 1 | 3 | 1,044,619 |
| 3 | 0 | 3 | 2,961,921 |
| 4 | 0 | 2 | 26,802,269 |

With `SKIP`, a writer may also tell a keeper to go on from a checkpoint. All that is skipped must be committed. With 2 writers, 1 restart and
3 entries, that has 1,078,313 states.

It then breaks eleven rules, one at a time, and requires SPIN to find a lost commit for each: fencing, the
order of logs, the marker, keeping a reused marker, committing it anew, the proof, the second round of votes, both conditions of admission,
and both conditions of a skip.

`replacement.pml` adds a fourth, empty keeper, and memberships that any writer may move forward or back. Besides the
assertion above it has one about availability: after any one disk is lost, at any moment, every membership that a keeper
holds still has a quorum of admitted keepers. `logs.pml` is what the two models share.

| Writers | Lost disks | Entries in a log | Changes of membership | States | In `make test` |
|---|---|---|---|---|---|
| 1 | 1 | 3 | 6 | 3,447,438 | Yes |
| 2 | 0 | 2 | 4 | 3,316,198 | Yes |
| 2 | 1 | 2 | 2 | 9,076,936 | Yes |
| 2 | 1 | 2 | 3 | 20,521,052 | No |
| 2 | 0 | 3 | 3 | 25,644,631 | No |

A winner may leave out a learner, as one does that has no reason to believe in it. The last two rows are from before that step. Only a third writer could be
misled by it, and a search with three was given up after 91 million states, without an error. The step is safe because a learner is part of no quorum.

Four rules are broken in turn. Giving the newcomer its vote while it is empty, as Spillway once did, fails the second
assertion. Skipping the joint stage, taking a step before the last is committed, and a candidate that ignores newer
memberships each lose a commit. So does a step that does not wait for the earlier log (`HAS_EARLIER_LOG`), but that takes
three entries and ten million states, and is left out of `make test`.

This model begins with the first writer elected, and its only fault is a lost disk. It knows nothing of pages.

`former_keepers.pml` has five keepers and two replacements in a row. Nobody looks after the disks of keepers that have left, so any number of those may be
emptied. In every state it holds an election among every set of keepers, with every record that etcd may have, and asserts that a proof hides no commit.

| What makes "everyone has answered" a proof | Old copies | Emptied disks | States |
|---|---|---|---|
| The members' own ids, or etcd's record | 1 | 2 | 3,789,478 |
| Only etcd's record | 3 | 1 | 604,439 |

A commit is lost if an empty directory may answer for a member, if a joint step may come before its record, or if the record is not compared with the membership.
With two old copies the first row loses one too. A majority of old copies is a [copy that was put back](../docs/internals/histories.md), which is allowed to serve.
