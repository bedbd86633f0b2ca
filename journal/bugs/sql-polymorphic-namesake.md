# A polymorphic namesake beat the built-in function

An independent test of the new lookup of functions found it (binding-2), before that was released.

A user's `to_jsonb(anyelement)` was called on the default search path. Built-in functions that take any type enter the choice as stand-ins, whose parameters never equal
an overload's, so `pg_catalog` did not hide it. A stand-in now hides an overload that takes any type too, unless the path puts that first. It costs nothing.
`test_a_builtin_hides_a_polymorphic_function_with_its_parameters` in `test/differential/test_bindings.py` shows it.
