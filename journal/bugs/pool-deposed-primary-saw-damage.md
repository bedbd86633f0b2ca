# A deposed primary called a sound tree damaged

The cluster simulation found it, with seed 372.

## How it showed

A primary that was cut off and had just been replaced told a client "corrupt: page 6 does not fit its parent, page 7". Nothing was damaged.

## Cause

Stores list a free page as never written, also if a successor has freed it. The old primary's copy of the parent still points to it.
An [earlier fix](../bounded-directory.md#a-deposed-primary-saw-damage) asked whether the node still leads only for a block of pages that it had forgotten, and not for one that it learned for the first time.

## Fix

`Loader::recall_if_freed` asks for every page that has no version. That covers roots as well as children.

The question is answered from what the node knows, without a round trip. So a primary that has noticed neither its successor nor the keepers' silence could still give the message. We have not seen that.

## Tests

`DirectoryTrimmer.ADeposedPrimaryCannotTellThatAPageWasNeverWritten`.
