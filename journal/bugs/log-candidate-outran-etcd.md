# A candidate outran an etcd that was starting

## How it showed
Found by [an independent test of elections](log-six-finds-in-elections.md), as a lead from reading.

## Cause
One unanswered question counted as having asked. After a power cut etcd must first elect its leader, and it may have the only proof that the disks are old.

## Fix
Among restarted keepers, a node gives etcd 3 s before it begins to wait for its turn, once in an outage.
The first fix waited within the takeover. That outlasted the random delay between candidates, so both won, one after the other.

## Tests
`test_a_candidate_waits_for_an_etcd_that_is_starting`.

## Cost, and what remains
A start of the whole cluster without etcd waits those 3 s. An etcd that comes later is still missed, since H3 forbids waiting for it for good.
