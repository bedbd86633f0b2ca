# Nodes that knew better were not heard, and stores ended themselves (log-1, log-2, ops-4)

## How it showed
Independent tests of the log and of the operator's tools started former keepers on old disks.

- Their primary went on committing after two present keepers and the standby were back, because its old roster did not list them.
- They elected a primary beside a running page store that had the later commits. That store then exited, and advised emptying it.
- Stores of a log that was still running exited too, since `--keepers` still named the former keepers.

## Cause
Evidence was only ever fetched, from lists that are as old as the disk that they lie on. A store was no witness at all, and took the word of any one keeper with a primary as final.

## Fix
The newer side always knows an address of the older one, so it speaks first. Stores and database nodes testify to every keeper that they know of, and keepers pass that on in their ballots (RL7).
The store beside a keeper speaks for that node. A store saves the last signed membership, because a storage node can make up a position, and so must show other keepers to stop a running writer (KK6).

A store passes over a keeper that denies its pages while another continues them (G6). It ends only if they were given up on purpose: by a restore, or by the word for every disk (LW2). Otherwise it stays, unused, and `status` names it.

A wrong first try let a store learn the membership from any keeper whose durable point was on its timeline. A keeper that has just adopted the writer of a fork still shows such a point.

## Tests
All of `test/log/test_two_logs.py`, whose old roster now lacks the newcomers; `LateEvidence.*`; `Histories.AStoreThat*`.
The reported case of ops-4 waits for the former keepers to elect a primary, which the stores now forbid.

## Cost, and what remains
Each store and database node keeps a connection to each keeper, with two small messages a second. Putting a copy back beside a running store needs the word for every disk.
A store cannot stop a running primary whose keepers are the same as its own, which takes more old disks than A1 allows. It forbids the next start after a power cut.
