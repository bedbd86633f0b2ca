# Nested BEGIN ATOMIC overflowed the stack in the parser

## How it showed

Any user could kill the primary with 8 KB of `CREATE FUNCTION f() BEGIN ATOMIC ; ...`.

## Cause

libpg_query recurses without watching its stack, and we relied on a bound that was guessed from the tokens. That began
afresh at each semicolon, and these bodies nest across semicolons.

## Fix

We no longer rely on the guess. The library is linked statically, and the linker sends its allocations through
`sql/parser/library.cc`. It allocates at every node that it writes out, so there we see its stack, and stop it with
`54001`. The exact depth of the tree is checked before it is packed, which recurses without allocating.

## Tests

`Parser.NestingThatTheTokensDoNotShowIsRefusedToo`, `test_nested_function_bodies_do_not_overflow_the_stack` in
`test/security/`, and the generator `test/timeouts/grammar.py`, which nests and repeats each production.

## Cost

We call five functions of the library that are declared only in its internal headers, and wrap five of its symbols. A
new version of it must be checked against `library.cc`, and a fix in it needs a new build.
