# A terminated session committed at its Sync, and counted as idle there

## How it showed

An independent test of pipelines found both (flight-5, flight-6). `pg_terminate_backend` returned true while a session waited in a Flush, and its INSERT committed.
A deferred trigger that waited at a Sync was shown as idle, so a silent holder kept its lock for 25 s, and `idle_blocker_timeout` ended the committer.

## Cause

`Session::sync` did neither of the things that the start of a statement does, and its timer made the engine forget the interrupt.

## Fix

It shows the session as active if it was idle, and looks for a termination after it has started the timer. A cancel request that finds no statement running still does nothing, as in PostgreSQL.

## Tests

`InFlight.ATerminatedSessionDoesNotCommitAtItsSync`, and `test_a_session_is_active_while_its_sync_waits_for_a_lock` in `test/clients/test_ends_of_requests.py`.

## Cost

One reading of the clock for a Sync that comes after a pause.
