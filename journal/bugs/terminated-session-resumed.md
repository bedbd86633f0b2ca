# A gateway resumed a terminated session, and its statement committed

## How it showed

Found by the independent check. A gateway lost its link just before `pg_terminate_backend` ended one of its sessions. The call answered true. The gateway came back, and the statement ran again and committed.
The same held for a cancelled statement, one that had timed out, and a session that an idle timeout had ended.

## Cause

Only commits were recorded. That a session had ended was known from its farewell alone, which a broken link loses.

## Fix

The primary notes [stops](../../docs/internals/gateway.md#stops) in memory, and one task writes them to the log. These other ways were reasoned about, and not built.

| Option | Why not |
|---|---|
| The session writes its own row of outcomes as it ends | It would wait for room in the log, with its locks or in place of its error. And a session whose gateway is cut off has nobody to write for it |
| Wait until the gateway acknowledges the farewell | A gateway that is cut off never does, and that is the case in question |
| Show the sessions of absent gateways in `pg_stat_activity` | Each login would have to be a commit |

An idle session used to be resumed after any absence of its gateway. It is now closed once the link's outcomes have expired, since its stop may have expired too.

## Tests

The six tests after `RC4` in `src/pgwire/trunk/continuation_test.cc`.

## Cost

Two relaxed stores for each request through a gateway, and one more tree.
