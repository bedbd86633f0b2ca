# The catalog gave text columns a collation that DDL refuses

**Found by:** An independent test of drivers (drivers-6).

**How it showed:** Doctrine described each text column with `COLLATE "C"`, and got `0A000` when it made the table again.

**Cause:** `pg_collation` gave the default collation a locale. In PostgreSQL that is NULL.

**Fix:** It is NULL here too. Its name stays "C", for `IMPORT FOREIGN SCHEMA`.

**Test:** The end of `test/differential/scripts/catalog_forms.sql`.

**Cost:** None.
