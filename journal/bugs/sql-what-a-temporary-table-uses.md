# Other sessions could drop what a temporary table uses

**Found by:** A reading of the manual (known-12).

**How it showed:** DROP TYPE passed, and left another session's temporary column without a type. PostgreSQL gives `2BP01`.

**Cause:** Only its own session knew a temporary object.

**Fix:** A commit lists its temporary objects in `TemporaryRegistry` before it releases its locks, and DROP looks there. RENAME VALUE, which cannot rewrite another session's table,
gets `0A000` in place of leaving the old labels there. Putting them into the shared schema would outdate all plans with each temporary table.

**What remains:** CASCADE still passes and leaves the column or default. Dropping those takes a transaction of the session that owns them. Refusing CASCADE would let an idle
session stop a migration that works today.

**Test:** `test/differential/test_bindings.py`; the expected failure "a cascade to a temporary table".

**Cost:** A mutex for each commit that changes a temporary definition, and at the end of a session.
