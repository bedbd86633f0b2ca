# A store that was cut off from the keepers went on saying that it was well

## How it showed

It was a known issue at `3e16284`, listed in `3c6c2382`.
`/health` stayed 200 on a storage node without a log that reached no keeper, however far it fell behind.

## Cause

A store asked how far the log had come only once in its life.

## Fix

A store is cut off once it has for 5 s heard neither a keeper that has a primary, nor a majority of the keepers. The first covers a keeper that is cut off
together with it, and the second a cluster without a primary, in which nobody falls behind. It then says so, and has caught up only when it has learnt
the end of the log again, and has that on its disk (S5).

## Tests

`StoreHealth.NorIsOneWellThatIsCutOffFromThemLater` and `StoreHealth.NorOneThatReachesOnlyAKeeperWhichIsCutOffItself`.

## Cost

While most keepers and the primary are down, the stores show as catching up too.
