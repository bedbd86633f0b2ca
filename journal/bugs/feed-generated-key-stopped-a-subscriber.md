# A generated column in a primary key stopped a PostgreSQL subscriber

## How it showed

An independent test of the latest fixes found it. A subscriber with the same table failed at the first INSERT.

## Cause

A generated column was sent if it was in the key, which PostgreSQL does not do.

## Fix

The same as for [the shifted values](feed-generated-key-shifted-values.md).

## Tests

`test_a_table_with_a_generated_column_in_its_key_is_known_by_its_other_columns` in `test/operations/test_change_feed.py`.

## Cost

A consumer that read such a column has to compute it.
