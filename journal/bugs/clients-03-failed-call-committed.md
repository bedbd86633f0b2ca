# In the library, a put() or erase() that failed was committed all the same

This is clients 3, and the first four of clients 7.

## How it showed

Without a storage majority, `put()` returned `unavailable`, and a later `commit()` applied it, against X3. `insert`,
`drop_tree` and `truncate_tree` did the same, and calls that lock kept their locks. Besides, a second `confirm()` called a
commit in doubt `unavailable`; the largest timeout expired at once; `verify()` gave a verdict after `resign()`; and rows
that a loader's writer had accepted vanished if it was not flushed.

## Cause

A call made its change first, and waited for the log afterwards. The gate forgot a commit at its first failure. The timeout
overflowed the clock. `verify()` looked only for `fenced`. Nothing counted a writer's rows.

## Fix

A call passes the gate after it has locked and read, and before it changes anything (`Gate::pass_early`). If that fails,
it gives back its locks. `confirm()` remembers a commit until it has succeeded. Timeouts count as a hundred years at most.
`verify()` gives no verdict once the log has failed for any reason. `adopt_tree()` refuses a tree that lacks rows.

## Tests

`EarlyRelease.ACallThatCannotBeConfirmedLeavesNeitherAWriteNorALock`, `EarlyRelease.APrimaryThatHasResignedGivesNoVerdictOnTheTrees`,
`Isolations.*WhileStorageIsAway*`, `Isolations.TheLargestTimeoutsNeverExpire` and
`Online.ATreeIsNotAdoptedWithoutTheRowsThatAWriterHasAccepted`.

## Cost

None known. SQL confirms later, and does not wait here.
