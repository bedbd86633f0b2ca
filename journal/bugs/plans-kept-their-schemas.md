# Outdated plans kept their schemas, until statements got 53200

## How it showed
pg-boss's suite makes a schema for each test, and drops it. After a minute many of its statements got `53200`. We had blamed the hundred schemas that failed tests leave behind, but those take little:
making one more took 4 MiB. The budget rose by 5 MiB a second instead, and fell by 70 MiB when two long sessions ended.

## Cause
A plan keeps the schema that it was made for, and with it every table that has been dropped since. That came to a third of a MiB for each version.
A session kept up to 64 plans of statements that it had repeated, and one for each PREPARE. The suite prepares every statement on a side connection, and looks at `pg_prepared_statements`. We lack that view, so it never came to its DEALLOCATE.

## Fix
The recent plans of a session are all for one schema (N7 in `sql/session/recent_statements.h`). PREPARE lets go of outdated plans, which EXECUTE makes again. A plan with a label of an enum or a time goes only once one of its tables has been dropped,
since until then its literals must keep their values. The first of these alone changed nothing for the suite. With the second the budget still rose to 198 MiB once.

## What remains
A statement that a driver has prepared by name keeps its plan until it runs again or is closed. So does a PREPARE with such literals, while its tables exist.

## Tests
`ASessionDoesNotKeepTheSchemaOfEachStatementThatItHasRepeatedOrPrepared` and `APreparedStatementWithALabelLetsGoOfItsDroppedTable` in `src/sql/session/session_test.cc`.

## Cost
PREPARE looks at the session's other prepared statements. An outdated one is parsed again as well as planned again.
