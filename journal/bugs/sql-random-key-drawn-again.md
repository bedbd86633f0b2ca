# A primary that was resumed from a snapshot could draw a random key again

## How it showed

The developers had noted that a key from `gen_random_uuid()` is inserted without a lookup. No repeat was seen on real processes.

## Cause

A restart cannot repeat a value, since OpenSSL seeds itself from the kernel. Nor can a user's function, since a statement that calls one looks its keys up.
But a machine that is resumed from a snapshot of its memory has the generator's old state, and may lead again.

## Fix

The epoch is mixed into every word that a session draws. A resumed primary can commit only in a later epoch, so the same draws give other keys. Within an epoch there is one process, whose 122 bits
repeat one of a trillion keys with a chance below 1 in 10^24. A lookup would cost a fetch for each key ([many-rows.md](../many-rows.md)).

## Tests

`RandomKeys.APrimaryThatIsResumedFromASnapshotOverwritesNoRow` makes the generator repeat itself. Without the fix, 30 of its 60 rows were overwritten.

## Cost

One XOR for each word.
