# A refused allocation left a session with a stale schema version, and it committed rows that a unique index lacked

## How it showed

A REPEATABLE READ transaction on a connection near its share of memory got `53200` after another session's CREATE UNIQUE
INDEX. After ROLLBACK TO, its prepared INSERT committed past the index. A ROLLBACK was planned for ever, or refused.

## Cause

`CatalogView::rebuild` noted that it was up to date before it had copied the table, and the heap could refuse that copy.
And ROLLBACK was let off only the check between statements, not those within one, which its own parsing passes.

## Fix

The heap may not refuse within `rebuild`, nor while a savepoint is rolled back to. A `MemoryWaiver` lifts all refusals for a
short statement that frees memory, from its first token to its end, in both protocols. A few of those may also be given names,
since JDBC prepares its ROLLBACK.

Refusing each block in turn found one more fault: releasing a view or a cursor allocates within a destructor, where a refusal
ends the process. That takes a list of 32 KiB, so thousands of open views in one session. Refusals are forbidden there too.

## Tests

`src/sql/session/refusals_test.cc` refuses the n-th block, for every n, of 24 statements and of a statement that takes in
another session's DDL. `Limits.AConnectionThatIsFarOverItsShareOfMemoryCanRollBackInEveryWay`, and the original cases.

## Cost

A connection can exceed its share by one copy of the schema's index, and of the tables in which it hides an index. Each
allocation within a statement reads one more word of its account, for the tests' planned refusal.
