# A serializable commit failed with `72000` although its history was kept

## How it showed

Found by the simulation, in one seed of about 24,000: a commit was told "the log at 24005033 is no longer in memory".

## Cause

The last of a commit's validation runs under the latch, and so reads only the log's tail in memory. While the commit waited for its
turn, others logged more than that tail holds, which was 1 or 2 MiB there.

## Fix

The commit then validates that stretch against the whole history, and writes again. The write that was refused has appended nothing.

The review of `4ea79719` found that a commit that was outrun at each of its four attempts still got `72000`. It now gets `40001`, on
which clients repeat the transaction.

## Tests

`OutrunCommit` in `src/txn/writes/committer_test.cc`: the commit succeeds, it finds a conflict in the stretch that the tail has dropped,
and it gives up with a conflict. Seed 8010389 of `cluster_simulation` fails on `bd576cee`, and passes with only `4ea79719`.

## Cost

None known.
