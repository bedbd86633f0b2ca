# A reader of a `security_barrier` view found hidden values through errors

**Found by:** An independent test of migrations and roles (schema-1).

**How it showed:** `id = 2 AND (balance < N OR 1 / current_setting('app.zero')::int = 1)` failed exactly if the hidden wallet had at least N. So did a LIKE whose pattern ends in its escape.

**Cause:** The barrier was only the planner's guess at which conditions cannot fail. That passed over every operand that reads no column, although only some rows reach it, and trusted LIKE and the casts between dates.

**Fix:** Such a view has a query of its own around it (`barrier_query.h`), which lets in only a short list of steps, and checks that again as it plans. The guess stays for other views, where a needless error reveals nothing.
Forbidding every computed operand would have cost `id = current_setting('app.id')::int` its index. So such an operand of a comparison is computed once, before the view's query starts.

**What remains:** An error in the view's own expressions can still depend on which rows a reader's comparison selects, as in PostgreSQL. So can the counts of EXPLAIN.

**Test:** `test_generated_conditions_end_alike_whatever_is_hidden` runs 400 generated conditions with and without hidden rows, and demands the same outcomes.

**Cost:** Through such a view, LIKE, `lower()`, `->>` and the comparison of a date with a timestamp use no index. PostgreSQL keeps those outside too.
