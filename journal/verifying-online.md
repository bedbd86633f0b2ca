# Verifying the trees while they change

**In short.** `spillway verify` walks every tree without holding up any change. When it meets something odd, it first
checks whether a concurrent split or merge explains it.

## Problem

The first verifier stopped every split until it had finished, and so most payments. With some 2 GiB of data,
[pgbench's longest wait was 1.85 s](operations.md#planned-stops-under-load), and that pause grew with the data.

## Options

| Option | |
|---|---|
| Stop all splits | What there was |
| Stop them for one subtree at a time | The first idea, only reasoned about. It would still stall them for a miss, and pages that move between the steps need the same reasoning as with no lock at all |
| **Take no lock** (`16f5b8d`) | Chosen. pgbench's longest wait is 0.05 s |

Two rules make that sound (`src/btree/verifier.h`). Whatever alters a node's fences also alters its parent, so a
mismatch is damage only if the parent is unchanged; otherwise the walk begins again from the root. And a page that has
not been written since the check began has kept its place all along, so the walk must have met it if it is allocated.

## How it was checked

In 200 simulated runs of splits, merges and dropped trees, the walk began again 6,908 times and raised no false alarm.
The old verifier had no test that it could fail; three kinds of damage are now planted.
