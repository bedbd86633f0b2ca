# REFRESH stored other rows, or failed, after an overload or a column was added

## How it showed

Found by an independent review of the design. A view of `fee(100)` took the results of a later `fee(int)`. A grouped view failed with `42803` after ADD COLUMN.

## Cause

REFRESH printed the definition, and bound that text again.

## Fix

That of [the later function](rights-refresh-called-a-later-function.md).

## Tests

`test_refresh_runs_the_query_as_it_was_bound` in `test/security/test_borrowed_rights.py`.

## Cost

None.
