# Domains, defaults, dumps and deferred triggers differed from PostgreSQL

**Found by:** Independent tests of earlier fixes. All were listed as known issues of 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| A column of a domain lost its DEFAULT NULL when it was given another type twice | A bare NULL was stored in any case, and ALTER TYPE guessed from the present type whether PostgreSQL would have kept it | SET DEFAULT decides, as in PostgreSQL. ALTER TYPE gives a kept NULL its type |
| A dump did not restore if a ROW had a NULL field, or rows of a composite type were compared | They were printed with casts to `unknown` and `record` | The fields get their types, and those two casts are never printed |
| A deferred trigger saw the old names of its table, its columns and itself | It fired with the definitions of the statement that had queued it | It looks them up when it fires. No other change of the table is allowed while it is pending |
| CREATE TABLE AS stored an array of a domain as one of the base type, which then took any value | No column can be an array of a domain | `0A000`. A cast to the base type passes |
| An index did not check old rows against a key's domain that calls a function | A build has no session to call it in | `0A000` |
| A plain index computed a built-in function where the body meant a user's overload, and could refuse valid rows | An index takes in only built-in parts | `0A000`, as for a unique one |

**Tests:** `test_stored_rows_and_dumps.py`, `test_rows_and_migrations.py`, `test_order_of_deferred_work.py` and `scripts/printed_checks.sql` in `test/differential`.
