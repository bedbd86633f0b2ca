# A dump that used digest did not restore into PostgreSQL

**Found by:** A trial of the way back from Spillway to PostgreSQL.

**Cause:** The catalog showed pgcrypto in `pg_catalog`, where PostgreSQL cannot create it, since it has `gen_random_uuid` there already.
And only defaults and functions' bodies were searched for calls, so a check, an index, a domain or a view got no extension at all.

**Fix:** Extensions with functions are shown in `public`, and printed calls carry that name where the search path lacks it (`catalog/extensions.h`). All stored text is searched.

**Test:** `test/differential/test_dumped_extensions.py`.
