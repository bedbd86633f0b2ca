# Sound data was reported as corrupt when a memory node was late

## How it showed

A payment failed with `XX001`, "its copy is not the one that the pool knows", beside slow storage and a memory node that paused.

## Cause

A changed slice was widened from both tiers at once, and storage was asked for its oldest version. The memory node won. The page
left the cache at its newest version and was missed again. Then storage's first answer came, and was rightly rejected. The loader
compared only the newest acceptable version, took the two fetches for one, and ended the second with that error.

## Fix

A failed read ends a fetch only if the whole range of acceptable versions is still the one that it was begun for. Versions never
go back, so the same range means the same question. Otherwise it reads again.

## Tests

`Slices.StoragesLateAnswerToAWideningDoesNotFailALaterFetch` and `test/pool/test_false_corruption.py`.

## Cost

None known.
