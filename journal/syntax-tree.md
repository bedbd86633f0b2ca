# Why does SQL have a syntax tree of its own?

## The problem

Seventy files read libpg_query's protobuf structs. Each had to know the library's habits: a list is two members, absent
text is an empty string, `DISTINCT` is a list of one empty node, and `BETWEEN` is an operator whose right side is a list.
Each also had to remember which of a struct's thirty members to refuse, and a member that nobody remembered was ignored
in silence. A new version of the library would have touched them all. A statement that we lack was reported by the
library's name for it, as in "the statement CreateTrigStmt is not supported".

## The options

- **Wrap the structs in accessors.** This costs no copy, but the library's shape shows through, and there is still no one
  place that has seen the whole of a statement.
- **A class for each kind of node, with virtual methods,** as DuckDB has. Its nodes own their children, so each is an
  allocation and has a destructor that recurses.
- **Plain structs in an arena, joined by a variant of pointers.** We chose this. A visitor that forgets a kind does not
  compile, so a new kind of expression is shown its places in the binder, the deparser and the walker.

Only the last was built. `src/sql/parser/transformer/` makes the tree, and either keeps or refuses each part (XF1).
`tools/check-layers` fails if a file outside the parser names the library.

The tree also holds some syntax that the planner cannot run yet, such as `INTERSECT`, `FULL JOIN` and most forms of
`ALTER TABLE`. Those few are refused where their implementation will go.

## A refusal is a statement

The transformer does not throw at the caller. In a failed transaction every statement must get 25P02, and in
`COMMIT; CREATE VIEW ...` the commit must happen before the error. So a refused statement becomes a `RefusedStmt`, whose
error is raised when it is planned. One thing did change: a statement that has both a misspelt column and syntax that we
lack now always reports the syntax.

## Stored expressions

Defaults and checks used to be written by the library's deparser, on a thread, and parsed back to see whether it had lost
brackets ([sql-expressions.md](sql-expressions.md)). Our own deparser brackets every operation, and needs no thread. Its text is
still parsed once, since those brackets can take a very deep expression beyond the limit on nesting.
Texts that were stored before are ordinary SQL, and are read as they were.
