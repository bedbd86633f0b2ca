# A store served a mix of an update and bytes that the primary did not have

## How it showed

It was found by reasoning, while [the proof](../redo-proves-its-result.md#damage-beyond-the-patch) was designed. A test then flipped bits of a row in the primary's memory, and set the row to a value that agreed with the damaged byte.
After a restart, 0.4.0 returned a value that was never committed, without an error.

## Cause

The patch left that byte out, since it had not changed. The rest fitted, so the store noticed nothing.

## Fix

Stores check the checksum of the whole new value, and quarantine the page if it fails.

## Tests

`test_no_store_serves_a_mix_of_an_update_and_bytes_that_the_primary_did_not_have`, and `Quarantine.NoDamageMakesAStoreServeAValueThatWasNotCommitted`.

## Cost

Four bytes of log for an update, and a checksum of the row on the primary and on each store.
