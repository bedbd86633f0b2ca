# A deadlock through a waiting ALTER TABLE was not detected, and could last for hours

## How it showed

ALTER TABLE waited for A, and A for a row of B. B was kept out of the table until the ALTER's next attempt, which needed A to end.
Nobody got an error, and `pg_blocking_pids` showed nothing for B. Without a cycle, B waited just as long behind an A that was idle.

## Cause

A ban is no edge in the graph of waits. Only a loan of priority lifted it, which long work does not make, and it doubles with each attempt.

## Fix

- A session that is kept out looks every 100 ms whether the request waits for it, directly or not, and then lets itself in. An edge in
  the graph would have failed a transaction for a wait that need not be.
- The request lifts all its bans once those that it waits for have been idle for 2 s. A cap on the ban was rejected: reports that are
  longer than the cap would defeat it, and then the closures grow, which payments feel.
- Reports of who waits for whom name the request.

## Tests

`test/schema_changes/test_undetected_deadlock.py`, and `LocksWithABan.*` in `src/txn/locks/lock_manager_test.cc`.

## Cost

If transactions that stay idle for over 2 s overlap without end, bans no longer get the change past them, and its closures grow instead.
