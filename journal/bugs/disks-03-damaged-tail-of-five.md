# With five keepers, damage in log that never committed kept everybody from leading

## How it showed

Two keepers had an uncommitted tail. It was damaged on both, or on one while the other was dead. Every takeover chose that
log, and nobody could read it.

## Cause

A keeper gave up a damaged tail only if every peer said that it never had it.

## Fix

A peer now says whether its own copy is damaged, and whether it is admitted. A majority of admitted keepers that never had
the tail is proof enough, and so is any majority if all the others are damaged there.

## Tests

`test/log/test_damaged_tail_of_five.py`, and `Rejoin.TwoOfFiveGiveUpADamagedTailThatNeverCommitted`.

## Cost

The answer to a fetch has changed, so all keepers need the new version.
