# A deposed primary went on with an old copy that had the operator's word

## How it showed
Found by an independent test of elections. The primary and one keeper were paused while a successor committed. Another keeper came back on an old disk, with `--trust-disk`.
The first primary answered stale reads, and overwrote etcd's record of its successor.

## Cause
A writer doubted itself only while it lacked a majority that votes, and that keeper votes.

## Fix
For a writer without a lease, a keeper that comes back with a vote counts only after a look at the record (CT8).
If the writer has stood still, or the record names a successor, it stops and leaves it to an election.

## Test
`Identity.NorDoesItCountOneThatHasTheOperatorsWord`.
