# May a stored definition use a table's row type?

No, if it stores or judges a result. [relation_rows.h](../src/sql/ddl/relation_rows.h) has the three rules.

## The problem

A definition is text, and a ROW or a row's literal lists its fields by position. After `DROP a, ADD c`, the stored `f(ROW(x, y))` passed `y` as `c`, so a generated value was wrong and a check let a bad row in.
An index on `WHERE t IS NOT NULL` kept the keys of the old rows after ADD or DROP COLUMN, and missed rows.

Three rounds of fixes had searched the text for shapes: a cast of a ROW, a ROW as an argument, a field of a call. Each round's tests then found a shape that passed, such as a ROW in CASE, COALESCE or an array, or a literal.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| More shapes | The list has no end, since only the binder knows which value becomes a row |
| Store the fields' numbers, and rebuild what depends on the type | It takes a new format, and a rebuild that binds against a type that is not stored yet. PostgreSQL 15 does not rebuild either, and misses the row in the example above |
| Accept such definitions, and refuse changes of the columns | It is safe, but the error comes years later, in somebody else's migration, and a dump with such a check does not restore |
| Refuse them when they are made | Chosen. A search of the schemas of six open ledger and payment systems found none among 1,129 stored expressions |

Users of PostgREST do index functions of a whole row. They must pass the columns instead.

## What it took

We expected one walk over the bound tree to be enough. It is not, for two reasons.

- The row of a table that is being created has no type yet, and `to_jsonb(t)` is bound without any row. So a name that is no column counts as the whole row.
- A view has no single tree, and there a whole row is allowed while a built one is not. So the binder reports each conversion of a literal or an anonymous row to a named type. All of them pass through `Binder::coerce`.

`coalesce(array_agg(t), '{}')` is common in views, and lists no field, so it passes. A trigger's WHEN may not select a field from a computed row, because its text would miss a rename.

Old definitions are judged by the same rules, each time that a table's columns are about to change. That binds the definitions of the table and of its dependents once more, and needs no new format.
The first version did so for each partition in turn. By then the partitioned table had changed and the partition had not, and a view of the partition failed to bind. So a table now answers for its partitions before any of them changes.

## What cannot be mended

A definition that an earlier DROP COLUMN has shifted keeps its new meaning. The catalog says which columns were dropped, but not whether that was before or after the definition was made.
An earlier ALTER TYPE likewise left no record of the old type. Only a dump or a backup from before the change has the original.
