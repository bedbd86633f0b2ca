# A primary that was being stopped answered DROP USER, and never saved its floor

## How it showed
Found by the tester of the fix for [changes that were answered before they were remembered](seals-answered-before-remembered.md). Sessions dropped users while the primary got SIGTERM. In four stops of five,
the last drops were answered with success, and no node ever had their floors. A storage node could have brought those users back. A crash did not do that.

## Cause
The task that saves floors ended with the term, before the sessions did. And the sessions are cancelled, which ended their wait for it, but not their answer. The next look at etcd would have saved
the floors, but the process had ended by then.

Found by its fixer, by reading: a cancelled session could also fail to raise its floor at all, if the log was given up just then, and still answer with success.

## Fix
The saving task runs until the last session has ended, and a cancelled session still waits for it. One that could not raise its floor tells its client that the outcome is unknown.
The log is given up first, as before, so a standby does not wait for any of this.

## What remains
A change that got that error may have happened without a floor, like one whose primary died before the answer. That is a part of the known issue (replayed seals).

## Tests
`test_the_last_changes_that_a_primary_answers_before_an_orderly_stop_are_remembered` in `test/security/test_storage_node_forgeries.py`, and `Seals.ASessionThatIs*`.

## Cost
A stop that meets such a change waits for its save, or for that to time out if etcd or the disk hangs. With etcd frozen, the stop took 1.4 s and the last answer 1.45 s.
