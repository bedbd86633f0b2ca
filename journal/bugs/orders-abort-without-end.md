# An abort that could never end was accepted

## How it showed

An independent test of the operator's tools found it. A drain had counted on the newcomer of a replacement, whose abort then waited for ever. So did the abort of the first `add-storage` beside a single keeper.

## Cause

An abort was not checked. It cannot be taken back, and the planner drains no store unless three others are left.

## Fix

Such an abort is refused, with the advice to add a node, and the order goes on. Refusing the drain instead would forbid what is safe unless somebody aborts. Stores that are away count, since they may come back.

## What is left

A cluster with one keeper cannot go back to a single store. An abort that comes just before the newcomer joins, or before a new primary knows the stores, is still accepted.

## Tests

The last of `test/operations/test_orders_that_meet.py`.

## Cost

None.
