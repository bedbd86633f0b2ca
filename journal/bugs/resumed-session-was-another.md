# A resumed session differed from the one that it continued

## How it showed

The review of the design and the tests of gateways, of users and of known bugs each compared a session before and after a switchover (N10, N11).

- A prepared INSERT stored another label of an enum, once that had been renamed and its name given to another.
- One with a literal time went back to the moment of its Parse, although it had been read anew since.
- `current_setting` gave NULL for a custom setting that had been reset, or set for one transaction. The session could not change its own password a second time.
- A session that had once had a temporary table was closed.

## Cause

The saved session was a list made by hand, beside the real state. Labels lived only in the plan, and a definition was never updated. The empty temporary namespace counted as a temporary object.

## Fix

A statement's definition has its labels, and is replaced in the session's profile whenever the literals are read anew. So a refusal that brings a statement back gets the same. The names of custom settings and the session's own passwords are saved too.
Only the members of the temporary namespace pin a session. The values of temporary sequences are not saved, since the session that goes on uses their ids again.

The labels and the names are those of [the work that was set aside](../work-set-aside.md). That dropped the namespace with its last member, which changed `pg_my_temp_schema()` for direct clients too. Here it becomes 0 only in a session that is resumed.

## What is left

A resumed statement keeps the last meaning of its literals also if its table was altered just before, when its next use would have read them anew.

## Tests

`src/pgwire/trunk/saved_session_test.cc`.

## Cost

One byte for each saved statement that has no label.
