# pg_type had a name twice

## How it showed

An independent test of earlier fixes found it. Tables `a` and `_a` gave two rows `_a` in one schema.

## Cause

An array type was always named after its element, with one underscore.

## Fix

It takes more underscores until the name is free. A cast of such a longer name to `regtype` still strips only one.

## Tests

`test/clients/test_type_names.py`.

## Cost

Two more lookups for each array type in pg_type, as a rule.
