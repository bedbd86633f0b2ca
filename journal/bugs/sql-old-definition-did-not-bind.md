# After the upgrade, one stored literal broke the writes of its table and the catalog of all tables

## How it showed

Found by the tester of the operator's tools. `8dac77e` accepted a default or a check with `'2020-01-01-05'`. After the upgrade, inserts into that
table gave `22007`, and so did every query of `information_schema.columns` or `pg_attrdef`.

## Cause

Definitions are stored as text, and [the parser of dates had become stricter](sql-end-marker-and-dash.md). The catalog's relations are computed
whole, so one definition that could not be shown failed them for everybody.

## Fix

The literals of stored text are read as they were before (`TimeContext::is_stored_text`); a client's are still refused. Whatever else keeps a
definition from being analyzed, the catalog shows its stored text.

A cast from text, as in `memo::date`, reads a value when the statement runs, and is as strict in an old definition as anywhere.

## Tests

`StoredDefinitions.*`. The first case was also run on a cluster that `8dac77e` had written.

## Cost

None.
