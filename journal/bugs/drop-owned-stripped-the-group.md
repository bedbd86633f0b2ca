# Any member of a group could take all of the group's privileges away

**Found by:** An independent test of migrations and roles (schema-2).

**How it showed:** One till sent `DROP OWNED BY tills`. The other tills then got `42501`, or could not log in. Left open, its transaction also held up the owner's REVOKE.

**Cause:** DROP OWNED asked only whether the caller has the grantee's role, and changed the lists by itself.

**Fix:** REVOKE and DROP OWNED both go through `revoke_as_user`, which demands the role of the grantor or of the owner. A list in which the caller can change nothing is not locked, and gives a warning as in PostgreSQL.

**Test:** `test_a_member_takes_away_nothing_that_others_have_granted_to_its_group`, against PostgreSQL.

**Cost:** None.
