# A store of another history could be named as a source of pages, and expiry trusted forgotten timelines

## How it showed

After a copy of the directories was put back, a store that had seen what followed it, and that the primary could not reach, was
named for transfers to memory nodes and for outlines. No wrong answer was seen. After 256 starts of the whole cluster, expiry removed
a backup of the abandoned history as if the later ones replaced it.

## Cause

The primary left out only the stores that it knew to be strangers, and not those that it had not been able to ask. Expiry gave a
timeline that the log has forgotten the benefit of the doubt, as storage nodes [then did](histories-forgotten-timelines.md).

## Fix

A store is named only while the primary has a connection on which it has shown its history. A backup takes another's place only if
its lineage still has the other's timeline.

## Tests

`Histories.NorIsItNamedToMemoryNodesBeforeThePrimaryHasAskedForItsHistory` and
`Histories.ABackupOfAnotherDoesNotExpireHoweverOftenTheClusterIsStarted`.

## Cost

A store that the primary cannot reach is not asked to refill memory nodes; it could not have been given the order either. A backup
that is followed by 65,536 starts of the whole cluster before the next one stays until it is removed by hand, and keeps its archived log from expiring.
