# A few passwords could be set, but not used

**Found by:** An independent test of the libraries that Spillway uses.

**How it showed:** A Hebrew password with `™` never let its user in.

**Cause:** libidn looks for prohibited characters after it has normalized the text, and libpq before.

**Fix:** libidn's steps run in libpq's order. Such a password has to be set again.

**Test:** `test/security/test_unusual_passwords.py`.
