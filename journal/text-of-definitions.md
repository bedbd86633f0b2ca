# The text of defaults and checks

**In short.** `pg_get_expr` and `pg_get_constraintdef` give PostgreSQL 15's text to the letter. The stored text is
analyzed again into a tree of PostgreSQL's shape, in `src/sql/expression/definition/`, and printed by PostgreSQL's rules.

## The problem

The catalog used to return a default or a check as the user had written it. That is valid SQL and means the same, but
clients do not run this text; they match it with regular expressions. Rails looks for the cast in
`'new'::character varying`, found none, and inserted NULL. Doctrine splits `pg_index.indkey` at spaces, got `{2,1}`, and
saw no index. Neither got an error.

## Options

| Option | Against it |
|---|---|
| Add casts and brackets to the stored text | Where a cast appears depends on the types of the operands and on the operator that was chosen |
| Print the bound `Expression` | It is shaped for running. `NULLIF` is a `CASE`, a row comparison is a chain of `AND` and `OR`, and a cast that changes no bits is left out |
| Store PostgreSQL's text when the table is made | The text depends on the reader's time zone and search path, and tables that exist would keep the old one |
| **Analyze the stored text into a tree of its own** | Chosen. It repeats the binder's walk, but shares its choice of types, operators and casts |

Only the last was built. It depends on nothing in `src/sql/system/`.

An array value now carries its lower bound. Before, only the type said that `indkey` counts from 0, so every cast and
function forgot it: `array_position(indkey, 1)` and `(indkey::int2[])[0]` were wrong too.

## How we know

`test/differential/test_catalog.py` makes 1,400 defaults and checks for each seed, with the generator of the expression
tests, and compares both styles of brackets with a real PostgreSQL. The old code differed in 1,210 answers. `test_intervals.py` does the same for 12,000 interval
texts and computations. The interval reader had to be replaced for that. It read from the left, but PostgreSQL reads from
the right, and which texts are valid, and where they overflow, follows from that order.

Those tests compared rows as sets, and their tables were narrow. So they missed that the catalog shuffled every result of
more than 16 rows, after ORDER BY: `\d` of a table with 25 columns showed it at once. A test of a catalog needs a wide table.
