# A session could be in another time zone than in PostgreSQL

## How it showed

Found by the tester of the clients, at `22bcb8f5`. With JDBC's own zone in Tokyo and `options=-c TimeZone=UTC`, PostgreSQL's session was in Tokyo and ours in UTC, so
the same literal was nine hours off. And after `set_config('timezone', ...)`, the rest of that statement still went by the old zone.

## Cause

The startup parameters were applied in the packet's order, and JDBC sends `options` last. PostgreSQL applies it first. A statement took its zone once, at its start.

## Fix

`options` comes first. `set_config` passes the zone on to its statement, whose literals keep the old one.

## What remains

Two small differences that the tester saw too are known issues, with expected failures. No fix was tried. "Spellings of a zone" changes no time. For "head of a pipeline", Execute would have to
commit, and so end the portal that it runs; the client does get the pipeline's error.

The tester of this fix found that with ORDER BY, the first row still goes by the old zone ("set_config beside ORDER BY"). That was not traced.

## Tests

`Server.AStartupParameterOutranksOptionsThatComeAfterIt`, and `test/differential/test_session_settings.py`.

## Cost

A client that relied on the old order now gets PostgreSQL's.
