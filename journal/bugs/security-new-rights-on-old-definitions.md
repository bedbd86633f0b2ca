# New rights counted for old definitions

**Found by:** An independent test of clients and rights.

**How it showed:** One transaction masked a view and granted it. An older snapshot on a standby then read it unmasked. On the primary, a SECURITY DEFINER function was replaced
and taken over during a statement, and the old body ran as the administrator.

**Cause:** Rights are always the latest (RI1), but definitions are those of the statement or the snapshot. Only locks kept the two in step. A call takes none, and nor does a standby.

**Fix:** SR5 in `session_rights.h`. After it has read the rights, a session whose schema is behind asks whether the object has been replaced, and whether any right has changed since.
On the primary the call then takes the new definition. On a standby it gets `40001`. A new column, index, name or partition replaces nothing.

**Test:** `test/security/test_old_definitions.py`.

**Cost:** That `40001`, also if the changed right was another object's. Each call of a function compares one more word.

Old rights for old snapshots were rejected: a revocation must bind them too, so every check would need two versions of the Seal.
