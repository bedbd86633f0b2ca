# Volatile keys of GROUP BY and ORDER BY gave wrong groups and unsorted rows

## How it showed

`SELECT floor(random() * 20) ... GROUP BY floor(random() * 20)` gave repeated labels in a simple query. Two dice under `GROUP BY 1, 2`
gave 6 groups for 36.

## Cause

The normalizer made a parameter of the output's literal but not of the key's, so the two no longer matched. And keys, or aggregates
with a FILTER, were merged if they were written alike, however volatile.

## Fix

- A statement whose volatile key holds a literal is planned from its own text.
- Each volatile output that is named as a key is a key of its own. Aggregates with a volatile FILTER are not merged.
- Whatever else repeats a volatile key gets that key's value, as in PostgreSQL. That was so for GROUP BY, and now is for ORDER BY and
  for windows.

## Tests

`test/sql/test_grouping.py`, `test/differential/scripts/volatile_keys.sql`.

## Cost

Simple queries with such a key share no plan with those that differ in a literal. `ORDER BY random()` is not affected.
