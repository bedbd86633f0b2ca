# Naming a column for EXPLAIN ignored the timeout, and tripped the watchdog

## How it showed

An aggregate over 18 nested BETWEENs, 3 KB in all, held a worker until the watchdog ended the primary.

## Cause

The planner spelt out an aggregate's argument as the name of its column. That had no preemption point, expanded shared
operands, and copied the text at each level.

## Fix

The text is written once, with a preemption point at each node. As a name it is cut at 4 KiB, and the work stops there.

For the siblings, such as long lists of columns in ANALYZE or ON CONFLICT, the iterator of the syntax tree's lists is
now itself a preemption point. So no loop over a client's list can forget one.

## Tests

`test/timeouts/test_unstoppable.py`, `test/timeouts/test_grammar.py`.

## Cost

EXPLAIN shows only the first 4 KiB of a longer key of a sort or a group, or argument of an aggregate.
