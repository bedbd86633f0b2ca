# The time of a message, a cursor over the catalog and the line ends of COPY differed from PostgreSQL's

## How it showed

1. `statement_timestamp()` advanced between the statements of one message, and so did `now()` between its transactions.
2. A cursor over `pg_class` showed the tables as they were at its first FETCH, and not at its DECLARE.
3. COPY refused lines that end in a carriage return alone.

## Cause

Each statement read the clock (1). The catalog's rows came from the session's latest schema (2). Only a newline ended a line (3).

## Fix

Only the first statement of a message sets its time (1). The rows come from the schema of the plan (2). The first line
decides how all end (3).

## Tests

`test/sql/test_listed_differences.py`, and `CopyLines.*` in `src/sql/copy/codec_test.cc`.

## Cost

None known.
