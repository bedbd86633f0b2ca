# A caller's function ran with a definer's rights

An independent test of the new lookup of functions found it (binding-1), before that was released.

With `search_path = own, pg_catalog`, a user's `lower(text)` ran as the administrator inside a SECURITY DEFINER function. The guard against that stands in
`Execution::start`, but a lone expression of a function is evaluated without a statement. An expression that displaces a built-in function is now planned as a query, so
it passes that one guard. Only such expressions pay for it.

The guard's own test had hidden this. After other tests of its file, the caller lacked USAGE on `public`, and got the expected `42501` for that reason. It now grants
USAGE and reads the message. `test_a_callers_replacement_does_not_get_the_definers_rights` in `test/differential/test_bindings.py` is the reported case.
