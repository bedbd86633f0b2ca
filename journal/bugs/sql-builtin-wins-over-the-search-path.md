# A built-in function won although the search path put pg_catalog last

## How it showed

An independent test of migrations and dumps found it. With `search_path = books, pg_catalog`, `lower('X')` did not call `books.lower(text)`.

## Cause

In `choose_stored_function`, a built-in function always hid a user's with the same parameters.

## Fix

The earlier schema on the path hides the later. Views, defaults and checks keep the function that they were bound to.

By itself, that would let a caller put a function of their own into another role's SECURITY DEFINER function, as PostgreSQL does.
So a plan lists the functions that displace built-in ones. Within a stored function it fails with `42501` before it starts, unless
their owners may become that function's owner. A check at the call would be too late for a strict function and for defaults.
Choosing the built-in function there would be kinder, but the plan would then depend on who runs it.

Built-in aggregates, window functions and `make_interval` are bound before this choice, and still win over a user's function without its schema.

## Tests

`test/differential/test_function_lookup.py`.

## Cost

One more test of a flag when a statement starts.
