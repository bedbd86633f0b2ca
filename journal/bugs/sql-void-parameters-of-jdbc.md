# JDBC's CallableStatement could not read a result or an OUT parameter

## How it showed

An independent test of drivers found it. `{? = call next_of(?)}` failed with `42883`, and `{? = call jsonb_build_array(?)}` gave `[null, 5]` for `[5]`.

## Cause

The driver sends each output as a parameter of type `void`, and the call was resolved with those as arguments.

## Fix

The binder leaves them out of a function's arguments. In CALL they stand for OUT parameters, and for no others.

## Tests

`test_a_callable_statement_reads_results_and_out_parameters` in `test/clients/test_jdbc.py`.

## Cost

A parameter that is a function's argument is bound once more when the statement is planned.
