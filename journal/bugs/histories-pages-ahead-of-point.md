# Copied pages could be ahead of the point that was saved with them

## How it showed

A snapshot of the keepers was taken during a backup, the backup was interrupted, and the snapshot was put back. The backup was then continued
and reported complete, with pages from the abandoned stretch. A store that copies from its peers had the same gap.

## Cause

A peer was asked for its point only when the link was made, and a backup saved that point only when the timeline changed. Pages that were
read later were newer.

## Fix

`PeerLink` asks again at the end of each request that has brought pages, and a backup saves the point before it keeps the piece.

A related doubt: a lineage forgets all but 256 timelines, and accepted any point from before those. A backup with such a point is now no base,
and a memory node gives up such pages. For storage nodes that was [mended later](histories-forgotten-timelines.md).

## Tests

`NorIsOneWhosePagesAreAheadOfTheRedoThatItHasSaved`, `ThePointOfACopyCoversPagesThatChangedAfterItsLinkWasMade` and
`ABackupOfAnotherIsNoBaseHoweverOftenTheClusterIsStarted` in `src/backup/histories_test.cc`; `GivesUpPagesOfATimelineThatThePrimaryHasForgotten` in
`src/memory/service_test.cc`.

## Cost

One more round trip for each extent or page that is copied. Under load, a backup replaces one small file for up to each piece.
