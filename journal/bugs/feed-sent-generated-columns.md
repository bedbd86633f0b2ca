# A generated column stopped a PostgreSQL subscriber

## How it showed

An independent test of the clients found it. A subscriber with the same table failed at the first change, for want of a replicated column.

## Cause

The feed described and sent every column.

## Fix

One function lists the published columns for the description and for the rows. It leaves out generated ones, unless they are part of the primary key. That exception [was a mistake](feed-generated-key-shifted-values.md).

## Tests

`test_generated_columns_are_left_out` in `test/operations/test_change_feed.py`.

## Cost

A consumer that read such a column has to compute it.
