# A view that quoted a name in a closed schema could not be read

## How it showed

In an independent test of the changed rights, a granted view with `pg_relation_size('shut.t')` or `'shut.mood'::regtype` gave `42501`. It was never released.

## Cause

Such a name is looked up at each reading, and the lookup asked the reader for USAGE.

## Fix

CREATE VIEW asks the author. Inside a view, the cast of a quoted name asks nobody. Defaults and checks had the same mistake, and have the same fix.

## Tests

`test_a_name_in_a_view_takes_usage_of_its_author_and_not_of_its_reader` in `test/security/test_borrowed_rights.py`.
