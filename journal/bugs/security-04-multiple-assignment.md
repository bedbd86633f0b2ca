# A few hundred bytes of SET (a, b, ...) = ... exhausted the memory of the machine

## How it showed

7 KB of `UPDATE t SET (a,a,...) = (1,1,...)`, or 350 bytes of it nested in WITH, took the primary to 730 MiB and held a
worker for seconds. Each further level took ten times as much.

## Cause

PostgreSQL's tree shares the source among the columns, and libpg_query writes it out for each. We estimated the
library's time and memory from the number of tokens.

## Fix

The library's memory is measured as it allocates (`sql/parser/library.cc`). A parse that was taken for a short one, and
outgrows the estimate, is stopped and begun again on a thread, so that the worker goes on and a timeout applies. There
the connection is charged as the library grows, and the parse ends with `53200` at its share. That bounds its time too.
The same mends forms such as `DROP FUNCTION f(char, char, ...)`, which took seven times the estimate.

## Tests

`Parser.TheLibraryIsStoppedWhenItHasTakenItsShareOfMemory`, `test_a_multiple_assignment_takes_little_memory_and_time` in
`test/security/`, and `test/timeouts/test_grammar.py`.

## Cost

The parser is now charged what it takes, which is more than the estimate. So that long statements still fit, the nodes
of a large tree are cut from slabs, without the rounding of the library's allocator. For three forms of list, the longest
that a reader could send was the same before and after, to within 4,000 entries: 68,000 aggregates, 326,000 values under
IN, and 115,000 rows of VALUES.
