# A standby's old snapshot unmasked a view behind a SECURITY DEFINER function

**Found by:** An independent test of the latest fixes.

**How it showed:** One commit masked a view, or replaced a helper function, and granted EXECUTE on the administrator's function that uses it. An older snapshot read the secret.

**Cause:** [SR5](security-new-rights-on-old-definitions.md) was skipped for a superuser's authority, also if that was only borrowed.

**Fix:** It is not skipped inside a definer. A superuser who passes with an old definition leaves no approval in the shared plan.

**Test:** `test_a_standby_uses_no_old_definition_behind_a_definer` in `test/security/test_old_definitions.py`.

**Cost:** A superuser who calls such a function in such a snapshot gets `40001` too.
