# A write that was bound before its table was published never reached the feed

## How it showed

A review of the design found it. A session bound an INSERT, ran `ALTER PUBLICATION ... ADD TABLE`, and executed the portal. The row was committed and not sent.

## Cause

`lock_if_it_still_fits` kept the bound plan unless one of a list of things had changed, and publications were not on the list. Nor was the replica identity.

## Fix

It goes through every object that differs between the two schemas, and keeps the plan only for kinds that it knows to be harmless. A new kind of object does not compile until it is listed.
Otherwise the statement is planned again.

## Tests

`test_a_bound_write_follows_what_its_session_has_changed_since` in `test/operations/test_changing_publications.py`.

## Cost

A portal fails with `55006` if its table was renamed and a function, type or publication has changed as well since it was bound.
