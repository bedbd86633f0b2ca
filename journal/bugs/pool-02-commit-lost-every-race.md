# The COMMIT of a batch never ended if one of its rows lay in a leaf that kept splitting

## How it showed

A transaction updated 1,000 wallets and inserted one row beyond a stream of ascending keys. On a busy primary its COMMIT had no
answer until the stream stopped, and held its locks meanwhile.

## Cause

A commit plans all its leaves, yielding now and then, and begins again if any has been split before it has latched them. With a
plan that takes longer than a few splits, every attempt failed. Nothing counted them.

## Fix

After four attempts a plan of 16 leaves or more fails as too large. Its callers know that answer: a commit takes the path of large
ones, through an overlay, and a fold or a load halves its groups. A shorter plan does not yield, so it loses only a fair race.

## Tests

`Forest.ABatchThatLosesEveryRaceAgainstASplittingLeafIsSentBackAsTooLarge` and `test/pool/test_commit_starves.py`.

## Cost

Such a commit writes its rows twice, and conflicts with serializable readers of its trees as any large commit does.
