# Without etcd, a candidate beside one restarted keeper could wait for ever

## How it showed
Found by CI: `test_former_keepers_elect_nobody[answer-down]` failed once. For 60 s the database node repeated "waiting to hear what etcd remembers of the log".

## Cause
[The wait for a starting etcd](log-candidate-outran-etcd.md) began anew after every poll for which a majority vouched. A poll ends with the first majority that answers.
So if two keepers had kept running and one had restarted, the order of their answers decided, and each new wait ended the vacancy that the candidate was timing.
The test passed only when one order held for long enough. A lost primary, a lost etcd and one restarted keeper were enough.

## Fix
Such a poll, or an answer from etcd, ends the wait. Only a writer makes it begin anew.

## Test
`StandingBy.ItWaitsForEtcdOnlyOnceWhicheverKeepersAnswerFirst`.
On real processes, five of six such starts took 2 to 17 s and one over 20 s. Now they take 2 s.

An independent test of elections found the same, and that a keeper with `--trust-disk` made each failover without etcd wait those 3 s.
A standby that has seen most keepers ever since they had a writer no longer waits at all.
