# A function's row of one field was taken for a plain value

The comparison of domains with PostgreSQL found it by the way.

For a function that returns a table's row of one column, `SELECT f::text FROM f() f` gave `1.24` where PostgreSQL gives `(1.24)`.
`FromClause` judged by the number of columns whether the name stands for a row. `plan_table_function`, which knows whether it has taken
a row apart, now says so. `test_the_arguments_and_results_of_functions` in `test/differential/test_parameters.py` shows it. It costs nothing.
