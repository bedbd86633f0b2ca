# A shallow statement made an expression or a plan that overflowed the stack

## How it showed

Comparisons of rows nested 45 deep, or 70 subqueries that each join 32 tables, killed the primary and then its
successor. The first could be stored as a CHECK, and then every INSERT did so. This is also security 7.

## Cause

Only the parse tree's depth was bounded. The binder makes 62 levels of one comparison of rows, the planner some 65
operators of one FROM list, and a chain of UNIONs was not counted at all.

## Fix

Each tree has its own bound, where it is made: 2,500 levels for an expression (E5), and 5,000 for a query's operators
(O3). Where one tree runs inside another, at a subquery or an entry of WITH, there must be room on the stack for a whole
further one (O4). A large stack has 4 MiB in place of 1, so that the bounds refuse nothing that was answered before. In
a release build the deepest expression took 1,052 KiB, a chain of 980 UNIONs 1,348 KiB, and 72 levels of 32 tables 1,252
KiB under EXPLAIN ANALYZE.

A table with a stored CHECK that is too deep can be read. Writes fail with `54001` until the constraint is dropped.

## Tests

`src/sql/planner/depth_test.cc`, `test/sql/test_deep_statements.py`,
`test_joins_in_nested_subqueries_do_not_overflow_the_stack` in `test/security/`, and `test/timeouts/test_grammar.py`.

## Cost

A connection has 3 MiB more of address space, and so a page table to itself, which is 4 KiB. Stack that it touches is
charged to it as before.
