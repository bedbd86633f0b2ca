# A switchover went to a standby that could not be elected

## How it showed
Found by an independent test of the log. The standby reached two keepers, of which one had restarted. The primary ended all sessions in vain.

## Cause
The probe was content with any majority of answers.

## Fix
`Fitness` (`src/cluster/election/fitness.h`) demands a majority that may vote, or all keepers.

## Tests
`test_nor_is_one_that_cannot_win_the_election`.

## Cost, and what remains
The test does not compare the keepers' ids, as an election does.
