# A read-only user took all memory, and locked out the administrator

## How it showed

In four ways: Bind messages of 16,000 NULLs on 1,200 connections, a huge key in a pipeline's second Bind, one statement
that the parser took seven times the estimate for, and 3,500 regular expressions at once.

## Cause

Each took memory where nothing was refused, and then kept it or yielded with it.

## Fix

A long Parse or Bind is decoded only if there is room for its lists, and large lists are released afterwards. Keys that
are worked out ahead may be refused memory like any statement. The parser's memory is measured (security 4). After RE2
has compiled or matched, the connection's share is looked at before the task can yield.

## Tests

`test/security/test_reader_takes_all_memory.py`.

## Cost

A statement with more than about 170 parameters allocates their list anew at each Bind.
