# Another grantor was recorded than in PostgreSQL

**Found by:** Seed 7 of the differential test of privileges. The manual then listed it as a difference.

**How it showed:** A role that could grant through either of two groups did so through the other one. A later REVOKE then removed other rights.

**Cause:** We took the groups by name, and PostgreSQL by OID, which is their order of creation. Our roles' OIDs are hashes.

**Fix:** A role records when it was created. Those of earlier versions count as oldest, and go by name.

**Test:** The first ten seeds of `test/differential/test_privileges.py`, which `make test` runs.
