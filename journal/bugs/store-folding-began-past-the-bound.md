# A store began to fold only after its runs had passed their bound

## How it showed

Found by running `PageStore.ReadsLagAndDiskStayBoundedHoweverLongTheLogIs` on other seeds. On 24 of 160, the runs reached more than 1.34 times the
pages for a moment, and at most 1.354.

## Cause

The pressure on the disk counted only what had been written. So it took a flush across the line to start a fold.

## Fix

What is buffered counts too, up to a twentieth of the pages. On the same 160 seeds the runs reach at most 1.336 times the pages. It is still a
pressure and no hard limit: a store that cannot fold as fast as redo comes goes beyond it.

## Tests

`PageStore.NoFlushTakesTheDiskPastItsBoundBeforeAFoldHasBegun` runs two of the seeds that failed.

## Cost

A small store folds a little earlier. In that test it wrote 48.9 MB on average, and 49.9 MB before.
