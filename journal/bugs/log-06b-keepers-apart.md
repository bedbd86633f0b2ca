# Nobody could lead if one keeper was down and the other two could not reach each other

## How it showed

The standby reached both, and one was a commit behind. Every takeover failed after 10 s.

## Cause

Log that the writer does not have in memory came only from a keeper's peers.

## Fix

While commits wait, and a keeper that should be fetching gets nowhere, the writer fetches that log and sends it on (L5).
That covers inherited log, and also log that has left the memory of a running primary.

Still open: a keeper that lacks log which its peer has freed needs that peer's pages, and the writer does not bring those.
`Rejoin.AlsoIfItsPeerHasFreedWhatItLacks` shows it, as an expected failure.

## Tests

`test/log/test_keepers_apart.py`, and `Rejoin.AKeeperThatCannotReachItsPeerIsBroughtItsLogByTheWriter`.

## Cost

A database node's keys may now read the log. They could already read every page, and all redo.
