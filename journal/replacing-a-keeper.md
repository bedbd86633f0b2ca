# Replacing a keeper: the newcomer learns before it votes

## The problem

The first design went from {A, B, C} straight to the joint configuration of {A, B, C} and {A, B, D}, and waited there
until D had copied everything. That is safe, and the model and the simulation checked only safety. But while D is empty,
the second set has two working members and needs both. A test from outside found two consequences:

- With A killed, commits stopped until the copy ended. At 1.5 TB that is hours.
- With A wiped, no writer could ever be elected. Two of {A, B, D} were incomplete, so there was no proof, and only a
  writer can admit a keeper. B and C held everything.

Reading the code showed a third. Where pages are spread, C left the log first and was drained afterwards. A node without
its keeper gets no redo, so each of its shards had two working copies for the whole move.

## Options

| Option | Verdict |
|---|---|
| The learner is known only to the writer, as in the catch-up phase of Raft's thesis | Rejected on paper. It needs no new state on disk. But stores report only to the keepers that the membership names, so with spread pages the learner would never see a checkpoint, and never be admitted. A new primary would also take it for a keeper that has left, and drain it |
| Add D as a fourth voter, then remove C | Rejected on paper. Four voters need three, so an empty D again uses up the one fault |
| Drain C onto the other stores first, then replace it | Rejected on paper. The pages move twice, and with three stores there is nowhere to move them |
| A stage in the membership in which D is only proposed | Chosen |

The stage costs one bit in the control file: the top bit of the count of the second list. Old files read as before. An
old keeper refuses such a membership, so finish an upgrade before replacing a node.

The log knows nothing of pages, so the writer waits for the Balancer's word that C may go. That word is not stored. A new
writer holds the learner back until its own Balancer has seen the placement.

Admission alone does not earn the vote. A learner may be admitted long before C is drained, and may have frozen since. It
must hold a running lease and be within 8 MiB of the end. If it fails in the joint stage, the writer steps back.

A keeper that repairs its log asks only the peers that vote. Some of its conclusions need an answer from every peer, and
a dead learner would have blocked them.

## What it made needless

A replacement used to be refused if the remaining keepers were too few to go on while the newcomer caught up. Now it may
begin whenever there is a writer.

## How it is checked

[The model](../spec/README.md) now asserts availability too, and finds the old logic in 22,057 states.
Our first version of it let the first writer be elected as well, and did not end within a minute even with two entries.
Beginning with that writer in office made it small enough. The old logic is kept as
`test/simulation/planted_bugs/joint-before-catching-up.patch`, which fails four of the `Replacement` stories.

The chaos fault `replace_across_a_second_fault` at first passed on the old logic too. It cut the newcomer off from its
peers, but a young cluster's whole log is still in the primary's memory, and the newcomer replayed that in three seconds.
It now also limits the newcomer's link to 2 Mbit/s, and the old logic then commits nothing for a minute.

## What remains

If C is dead and the pages are spread, D gets its vote when C's shards have been copied or C has been silent for 60 s,
whichever is first. Until then the log has two working keepers, as it would without the order.
