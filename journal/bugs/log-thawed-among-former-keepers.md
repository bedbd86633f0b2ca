# A primary that thawed admitted former keepers

## How it showed
Found by its fixer, from a lead. While a primary was frozen, its successor made keepers 1, 2 and 3 into 1, 4 and 5. Then 1 came back with an old disk, 2 with an empty one and 3 with its own, and
etcd was down. The old primary thawed, admitted all three and had its majority back, on the old log, although 4 and 5 were running and it knew their addresses.

## Cause
Answers from every keeper are a proof only if most of their disks are intact, and [nobody sees to that for former keepers](log-former-keepers-elected.md). A candidate also asks etcd and all other
keepers that it knows. A running writer asks only its members. One that is cut off from etcd and the keepers stands by after a second, but that second began only at the thaw.

## Fix
CT6 in `commit_tracker.h`. A writer that has begun no round for 5 s, and has had no lease since, admits nobody unless a majority is still admitted. It stops, and its node becomes a candidate.

What a candidate cannot know either is the known issue "former keepers". The 5 s are a judgement: the freeze has to cover a takeover, two replacements and the change of two disks.

## Tests
`Standstill.*` in `src/log/standstill_test.cc`. The whole story was run by hand on real processes. There `22bcb8f5` admitted the former keepers in only one run of three,
so it is no test.

## Cost
If most keepers restart while the primary is frozen for that long, there is an election, and its sessions end. It used to go on.
