# Idle sessions used up the memory of a migration

## How it showed
Found by the fixer of [the schema's bound](security-schema-beyond-the-bound.md). Beside 10,000 constraints, with a reader's connection opened after each change of the
schema, the 640th change got 53200.

## Cause
Each committed change made new lists of all tables, names and ids. A session and its plans keep the schema that they last saw, and that stays charged to whoever made it.

## Fix
The lists are sorted chunks, and a schema copies only those that it changes (`sql/catalog/shared_map.h`, S4 in `schema.h`).

## What remains
A table's definition is still copied whole when it changes, and idle sessions keep the old ones. That matters for a very large definition that changes hundreds of times, and is a
known issue (old tables of idle sessions). It would not be enough for an idle session to let go of its schema, since its prepared plans point into those definitions.

## Tests
`test_idle_sessions_do_not_use_up_the_share_of_a_migration` in `test/security/test_schema_memory.py`, and `src/sql/catalog/shared_map_test.cc`.

## Cost
The planner finds a name by binary search, and no longer by its hash. DDL became faster: 500 tables were created beside 2,000 others in 0.9 s, not 2.2 s (one run each).
