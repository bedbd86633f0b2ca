# A keeper that thawed counted as the operator's word, and commits were given up

## How it showed
Found by an independent test of elections. Two keepers had old disks and `--trust-disk`, and were rightly refused. Then the third thawed, and a primary started on the old log.

## Cause
Only the word for every disk overrules a proof of age. But any keeper with a vote was taken to have it, and a frozen one keeps its vote.

## Fix
Only the word itself counts. It is spent once the keeper has caught up with a writer, so it cannot give up what that keeper misses later.

## Tests
`Election.AKeeperThatHasKeptRunningGivesNoWord*` and `Identity.TheOperatorsWordIsSpent*`. Three older tests let a vote stand for the word, and now give the word.
