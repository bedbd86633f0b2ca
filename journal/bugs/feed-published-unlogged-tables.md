# `FOR ALL TABLES` published UNLOGGED tables

## How it showed

An independent test of the clients found it. `CREATE SUBSCRIPTION` failed with `42P01` on a subscriber that lacked such a table, which PostgreSQL never publishes.

## Cause

The catalog did not keep the word.

## Fix

It does, in one more byte at the end of such a table's record, and `pg_class` shows it, so that a dump keeps it too. The table stays as durable as any, and a publication may still name it.

## Tests

`test_a_publication_of_all_tables_leaves_out_unlogged_ones` in `test/operations/test_change_feed.py`.

## Cost

A table that 0.3.0 made counts as logged until `ALTER TABLE ... SET UNLOGGED`.
