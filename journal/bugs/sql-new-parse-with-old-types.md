# After ALTER TYPE, a new Parse got the old types of its parameters, and values were stored wrong

## How it showed

Found by the tester of the clients, with psycopg and asyncpg as they come. After a column went from `date` to `timestamp`, a
connection that had prepared its INSERT stored `2024-03-01 10:30` as midnight, even through a new Parse and after `DISCARD ALL`.

## Cause

A prepared statement keeps its parameters' types when it is planned again, as in PostgreSQL. But the session's recent statements
held that very object under the key of a Parse that names no types, and it now counted as current.

## Fix

N5 in `recent_statements.h`: a statement that is planned again leaves the recent ones.

## Tests

`test/clients/test_parameter_types.py`.

## Cost

None known.
