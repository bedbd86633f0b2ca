# A unique index judged rows by other keys than its definition gave

**Found by:** A review of the known issues, which showed it on real programs (known-21).

**How it showed:** A unique index on `key_of(name)`, whose body calls `lower`, took two rows with the same `key_of` once a user had defined `lower(varchar)`. So did such an index after an upgrade.

**Cause:** An index takes in the body with the built-in function. Only `CREATE INDEX` asked whether the name means an overload, but the answer changes with every new or renamed function and with the search path.

**Fix:** The question is asked where a write is planned, with that statement's path. If the answer is yes, each new key is computed both ways, and a row for which they differ gets `0A000`.

**A wrong guess:** The first fix refused every new key, and the overload itself. The differential tests showed that this refused what works, in PostgreSQL and here: an overload that agrees on the rows that are written.

**What remains:** A row that was written before the overload keeps its old key, as in PostgreSQL.

**Test:** `RuleUpgrade.AUniqueIndexTakesNoKeyThatItsDefinitionWouldComputeOtherwise`.

**Cost:** Planning a write binds the body of each function in a unique index once more.
