# A lost store's copies were given to a store that could not write

## How it showed

An independent test of the log and its stores paused one store's flusher, and killed another store. Some of the lost copies were never made again, although other stores had room.

## Cause

A store that reported counted as a taker, and a move was given up only when its taker fell silent. Its report did not say that it could not write.

## Fix

The report says so, and the planner applies [the same rule](orders-stores-out-of-the-primarys-reach.md) as to a store that is out of reach.
A move is given up only after a minute, since a slow disk that is busy copying can look stalled for seconds, and would otherwise begin again for ever.

## Tests

`test_a_lost_store_is_replaced_although_another_cannot_write`, and `Planning.ALostStoresCopiesGoElsewhereIfTheirTakerCannotWrite`.

## Cost

A store's report has one more field. It is not stored.
