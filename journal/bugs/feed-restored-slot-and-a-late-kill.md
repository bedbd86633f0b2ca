# A restored slot of 0.3.0 outlived the death of the first primary

## How it showed

An independent test of backups found it. The first primary of a restored cluster was killed while it loaded a large catalog. The slot stayed, and its consumer kept a row that was gone.

## Cause

Such a slot counted as restored only while [the history held nothing but markers](feed-restored-slot-and-a-power-cut.md). The engine had already freed the pages of a dropped table.

## Fix

A restore marks the id of the log's origin as having gone back (LI5). Every primary that finds a record from before that loses the slots.

## Tests

`Restore.ItsLogSaysForGoodThatItHasGoneBack`.

## Cost

An origin has 40 bits of its digest, and no longer 63.
