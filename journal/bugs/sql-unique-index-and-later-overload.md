# A unique index judged rows by other keys than its definition gave

**Found by:** A review of the known issues, which showed it on real programs (known-21).

**How it showed:** A unique index on `key_of(name)`, whose body calls `lower`, took two rows with the same `key_of` once a user had defined `lower(varchar)`. So did such an index after an upgrade.

**Cause:** An index takes in the body with the built-in function. Only `CREATE INDEX` asked whether the name means an overload, but the answer changes with every new or renamed function and with the search path.

**Fix:** The question is asked where a write is planned, with that statement's path. A unique index that would compute another key then takes no new one (`0A000`), while deletes and other updates go on.
`CREATE FUNCTION` refuses an overload that would bring a table into that state under its own session's path, so that the usual case fails at the cause.

**Test:** `RuleUpgrade.AUniqueIndexTakesNoKeyThatItsDefinitionWouldComputeOtherwise`.

**Cost:** Planning a write binds the body of each function in a unique index once more. A table that is in this state today refuses new keys until the overload is renamed or the index is defined otherwise.
