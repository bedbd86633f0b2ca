# A switchover closed sessions for the sake of a limit on connections

## How it showed

The review of the design raised a user's CONNECTION LIMIT, and at the next switchover the sessions from before got `53300`. The tests of gateways and of limits had a newcomer log in before the idle sessions were resumed, and several of those were closed (N11, N16).

## Cause

A resumption was a second login, with the limit in its ticket, in whichever order the gateway brought the sessions.

## Fix

The limits apply only to logins. A resumed session is counted, and never refused. If its user's memory is short, the gateway holds it and asks again.
Keeping places free for sessions that have yet to come would need a list of them in the log, and the sessions of a gateway that has died would then keep their own clients out.

## Tests

`ASessionKeepsItsPlaceThoughANewcomerHasFilledTheLimit` in `src/pgwire/trunk/continuation_test.cc`.

## Cost

Newcomers who log in during the first seconds of a primary can take a user, or the node, beyond its limit. Further logins are refused until enough have left, and the bounds on sockets and memory still hold.
