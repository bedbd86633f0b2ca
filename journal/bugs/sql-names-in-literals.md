# A name in a literal of a view missed a rename, and then meant another object

**Found by:** The manual listed it for `regtype`. Reading showed the same for `regproc` and `regnamespace`, for defaults and checks, and for a
`regclass` that no cast marks, as in `DEFAULT next_id('invoice_seq')`.

**Cause:** Literals that name a relation were found by their syntax, and stored as ids. All others stayed names, which each reader looked up in its own search path.

**Fix:** The binder lists every literal that it takes for regclass or its kin, however that came about. `lock_named_by` in `name_literals.h` decides what is stored.
A stored expression gets a cast where it had none, since its dependencies are read from its text. What has no id of its own is refused:
a role, as in PostgreSQL, an array of a user's type, and an array literal of users' names.
Definitions of earlier versions get their ids in the check after the upgrade (`name_upgrade.h`).

**What the fix broke:** Nothing had ever depended on a schema without lying in it, so `Schema::dependents_of` also served as the list of a schema's objects.
A view with `'audit'::regnamespace` then stood twice in `pg_class`, which stopped `pg_dump`, and GRANT ON ALL TABLES IN SCHEMA audit covered it. A comparison of dumps with PostgreSQL found that.
Such lists now come from `members_of`.

The upgrade at first preferred the definition's own schema to `public`. A table `app.t` with `DEFAULT next_id('numbers')`, used under the default search path, then drew from `app.numbers` instead of `public.numbers`.
A name that both schemas have now stays a name, and the log says so. The upgrade had also missed a parameter's `DEFAULT 'numbers'`.

A name that stayed still missed a rename in silence. Now its use is an error that lists the definitions which hold it. The test is made where a stored literal is looked up, so it covers
arrays and every kind of definition without the upgrade having to find them. Writing a mark into the text was rejected, since dumps would carry it.

**Test:** `test/differential/test_what_definitions_name.py`, `NameUpgrade.*` in `sql_test` and `test/old_data/test_old_names.py`.
