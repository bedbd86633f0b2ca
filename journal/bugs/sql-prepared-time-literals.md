# A literal in a prepared statement followed a later SET TIME ZONE

## How it showed

It was a known issue at `3e16284`.
`'2020-01-01'::timestamptz` meant another moment once the session had changed its zone, and `'now'` or `'today'` moved on with each
run. PostgreSQL reads a literal at Parse.

## Cause

Sessions share a plan, so such a literal cannot be a constant in it, and was read at each run. A session's statements of one text were
also one object, so there was no place for the time of a Parse.

## Fix

A plan says whether it has such literals. Only then does each Parse get a `Statement` of its own, which shares the plan and keeps the zone
and the time. They are taken anew if the statement's own tables or the search path change, since PostgreSQL then parses it again.

## Tests

`Session.ALiteralKeepsTheMeaningThatItHadAtItsParse`, and `test/sql/test_listed_differences.py`.

## Cost

A prepared `'today'` stays the day of its Parse, as in PostgreSQL. Write `current_date`.
