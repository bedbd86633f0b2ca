# Through a gateway, what was terminated or cancelled ran again

## How it showed

An independent check found that a gateway which had missed the farewell of `pg_terminate_backend` resumed the session, whose transaction then committed. The review of the design showed the same for `pg_cancel_backend`. The test of known bugs showed three relatives:

- A call of either function through a gateway was made twice if its answer was lost, and hit a later statement or another client.
- The sessions of a gateway that was cut off were not in `pg_stat_activity`, so an operator could not find them, and their requests ran later.
- A held DELETE emptied a table of another database that had taken the name.

## Cause

Only commits were recorded, so the absence of a record meant "run it again". A ticket named its database only by name.

## Fix

The primary notes [stops](../../docs/internals/gateway.md#stops) in memory, one task writes them to the log, and the caller's answer depends on that commit. A function that signals records its own request's outcome first, and its commit writes that again with the replies, as that of `setval` now does too.
A primary lists the sessions that a lost link has taken from it. A ticket has the id of its database, which is compared with the one that the new session has found, so no rename can come between.

The stops are those of [the work that was set aside](../work-set-aside.md), with two changes. A cancel is noted once, where it arrives, by the offset from which the work would be done again. And timeouts are not noted: nobody has been told of one that is lost,
and noting each `57014` had once made a switchover look like a cancel request.

| Option | Why not |
|---|---|
| The session writes its own row of outcomes as it ends | It would wait for room in the log, with its locks or in place of its error. And a session whose gateway is cut off has nobody to write for it |
| Wait until the gateway acknowledges the farewell | A gateway that is cut off never does, and that is the case in question |
| Keep a list of all sessions in the log, for the next primary to show | Each login and logout would be a write |

## What is left

A new primary does not list a session before its gateway has brought it. `pg_terminate_backend` with its id answers false, and ends it all the same.
While the log is full, or takes over half a second, a function signals without a durable record of its own call, since it must work then above all.

## Tests

`src/pgwire/trunk/stop_store_test.cc`. In the simulation a supervisor cancels and terminates the cashiers at random (CA5). The planted bug is `terminated-session-resumed`.

## Cost

Two relaxed stores for each request through a gateway, and one more tree. A signal to or from a gateway's session waits for the log once. The sessions of a gateway that has died are listed for ten minutes.
An idle session is closed if its gateway was away for longer than that, as the guide has always said, since its stop may have expired. It used to be resumed.
