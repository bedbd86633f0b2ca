# The library's two guards were off by default

## How it showed

A review of the defaults found that a program with plain `DatabaseOptions` sent `first_tree` to memory nodes, and let a removed page store join again.

## Cause

Only the database node turned on `guards_first_tree` and `bars_all_page_stores_at_first`.

## Fix

Both are on by default. `EmbeddedDatabase` and `release-page` turn the first off, since they use no memory node. So do the engine's tests, which keep all their rows in that tree.

## Tests

The database node sets neither option, so the tests of its guards in `test/security/` and `test/storage/` run on the defaults. `src/txn/default_guards_test.cc` tests the library alone.

## Cost

A program with page stores must call `bar_page_stores`, if only with an empty list. Misses on `first_tree` go to storage; that was not measured.
