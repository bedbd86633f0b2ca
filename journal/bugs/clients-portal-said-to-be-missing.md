# MOVE said that a portal did not exist

## How it showed

Found by the tester of clients and connectors, at `978031bf`. asyncpg's `Cursor.forward()` sends MOVE for a portal that Bind has made. That gave `34000`,
where Q1 asks for PostgreSQL's answer or for `0A000`. Reading showed the same for FETCH, for CLOSE, and for Execute on a declared cursor. A cursor and
a portal could also have one name, a Close message left a cursor open, and CLOSE ALL left the portals.

## Cause

In PostgreSQL the two are one kind of thing. Here the connection keeps the portals and the session the cursors, and each looked only among its own.

## Fix

Each asks the other. FETCH, MOVE and CLOSE on a portal, and Execute on a cursor, are still not supported, and now say so with `0A000`.
A name that either has taken is `42P03`. A Close message and CLOSE ALL end both kinds.

## Tests

`ExtendedQuery.APortalOrACursorIsNotSaidToBeMissingWhereOnlyTheOtherKindWillDo` and `ExtendedQuery.ACloseMessageEndsACursorAndCloseAllEndsPortals`.

## Cost

A client can no longer give a cursor and a portal the same name, which PostgreSQL refuses too.
