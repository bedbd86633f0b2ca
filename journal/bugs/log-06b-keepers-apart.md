# Nobody could lead if one keeper was down and the other two could not reach each other

## How it showed

The standby reached both, and one was a commit behind. Every takeover failed after 10 s.

## Cause

Log that the writer does not have in memory came only from a keeper's peers.

## Fix

While commits wait, and a keeper that should be fetching gets nowhere, the writer fetches that log and sends it on (L5).
That covers inherited log, and also log that has left the memory of a running primary.

If the peer has freed that log, the writer tells the keeper to skip to the checkpoint, on the same evidence on which the keeper would do so
itself (M4). Nor does the writer need a commit that waits, once no majority is left without that keeper: one that is far behind has no room,
so commits were refused before any could wait.

Still open: after a skip, the keeper's store needs its peer's pages, and the writer does not bring those. Commits go on until the log or that
store's buffer is full, and are then refused, since to free log with one copy of the pages would break R9. What is missing is a tunnel between
two storage nodes through a database node. `KeepersApart.CommitsGoOnAlthoughOneLacksPages` shows it, as an expected failure.

The simulation found a second way there. With spread pages, each keeper works out the checkpoint from the reports that reach it. If the third
keeper gets no log, the other two each see only one current holder of the shards that all three hold. The same tunnel would carry those reports.
`KeepersApart.CommitsGoOnAlthoughThePagesAreSpread` shows it, likewise.

Neither was built. To pass on only the reports would be less work than the tunnel, but it is still a new message, on which the freeing of log would rest (R9).
And it would leave the first case as it is.

## Tests

`test/log/test_keepers_apart.py`, `Rejoin.AKeeperThatCannotReachItsPeerIsBroughtItsLogByTheWriter` and `Rejoin.AlsoIfItsPeerHasFreedWhatItLacks`.
`spec/log.pml` has the skip.

## Cost

A database node's keys may now read the log. They could already read every page, and all redo. The log has a new message, Skip.
