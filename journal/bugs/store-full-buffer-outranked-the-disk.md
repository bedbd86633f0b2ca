# A store that was behind added runs beyond its bound on disk

## How it showed

`PageStore.OneThatCannotFoldAsFastAsRedoComesFallsBehindAndStopsGrowing` allows runs of 1.5 times the pages. They had reached 1.48, and with [the new format of redo](../redo-proves-its-result.md) they reached 1.52.

## Cause

The highest pressure chooses what the flusher does. A store that is behind has a full buffer and a long lag, whose pressures are well above one. So plain flushes, which add runs, went on until the disk's pressure had risen as far.

## Fix

Once the disk's pressure is one, every flush is a fold, whichever pressure has chosen its extent. In that test the runs now reach 1.42 times the pages.

## Tests

That test, unchanged, with its one seed.

## Cost

A store at its bound frees its buffer and the log more slowly, since a fold writes more than a flush.
