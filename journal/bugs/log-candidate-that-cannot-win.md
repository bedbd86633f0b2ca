# A candidate that could not win deposed a working primary again and again

## How it showed

In seed 10014304 of the cluster's simulation, at `2e74e7a8`. Of five keepers one was dead, and one had a disk that hung. A standby that was cut from a third deposed the other database node six times in ten seconds. No answer was wrong.

## Cause

There were two, and it took both.

- The keeper's promise waited for an earlier step, which hung. Only a promise that was being saved counted as a hung disk. So each survey showed three keepers that could elect the standby, and it asked for promises.
- A candidate that tries again gave way only to a rival that a majority heard, so that one of two survives a split vote. But it reached only two of the three that followed the winner.

## Fix

A promise that waits counts too. And one keeper that has adopted a rival's epoch, and still hears it, shows that the vote was not split. With either change alone, that seed passed at that commit.

## Tests

`Election.ACandidateThatTriesAgainLeavesARivalThatHasWonAlone`. The first change has no test of its own.

## Cost

None.
