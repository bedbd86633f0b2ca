# Scalar SQL: values, expressions and the parser's guard

**In short.** This entry gathers the smaller choices in SQL's values and its parser, which is PostgreSQL's own
(libpg_query).

The aim is that what we accept means exactly what it means in PostgreSQL 15, without slowing a payment. Unless it says
otherwise, each choice below was reasoned about, not measured against its alternative.

## A value is 16 bytes and has no type

Numeric (128 bits and a scale) and interval (16 bytes) suggest a value of 24 or 32 bytes, which functions return through
memory. At 16 bytes it returns in two registers. So a numeric is inline while its coefficient fits 64 bits, which covers
money, and wider things point into an arena. Every value is then a word or a run of bytes, and can be copied without
knowing its type.

## Types that a ledger does not need

`double precision` is there because PostgreSQL's choice of overload depends on it: `round(5)` and `interval * 2` both go
through it. For the same reason the tables of functions list overloads that we lack. Without `substring(text, text)`,
which takes a regular expression, `substring('abc', '2')` would quietly count characters.

## Nesting

libpg_query builds its tree without recursion, and then recurses over it with no check of the stack. The options:
- Limit brackets. `1+1+1+...` and chains of UNION or JOIN are deep without any.
- Parse on a huge stack. protobuf-c works out sizes again at every level, so the time is quadratic in the depth.
- **Bound the depth from the tokens first** (`src/sql/parser/nesting.cc`). A statement up to 48 deep is parsed on the
  task's stack, one up to 1,000 deep on a thread of its own, and a deeper one is refused. The real tree may then be 150
  deep, so no later pass needs a check of its own.

The bound is only safe if our lexer agrees with PostgreSQL's about where strings and comments end. The test nests
through nested comments, dollar quotes, continued escape strings and keywords used as labels.

## libpg_query's deparser loses brackets

*Overturned: we now have a deparser of our own ([syntax-tree.md](syntax-tree.md)).*

DEFAULT and CHECK are stored as text, which the library's deparser makes from the parse tree. A round-trip test showed
that 7 of its 31 expressions changed meaning: `(a OR b) IS NULL` came back as `a OR b IS NULL`. Now the text is parsed
back and compared with the tree. If they differ, brackets are forced around every operation, and if they still differ
the definition gets 0A000. Of 4,000 generated expressions 73 were refused; the 40 shortest, which we read, all hold
`'t'::boolean` or `'f'::boolean`, which the library rewrites as `true` and `false`.

## Literals as parameters

To find a cached plan for a statement that is sent as text, the *normalizer* turns its literals into parameters. It only
has to avoid *silent* changes of meaning, because any error while preparing its text falls back to the original. We knew
of three: positions in ORDER BY, literals that belong to the syntax, and -2147483648. The differential test found a
fourth ([differential-test.md](differential-test.md)).

Sessions share plans, so a literal such as `timestamptz '2024-01-01'` cannot be read when it is bound. It is read under
two different zones and clocks; if the results differ, it is read once for each execution.
