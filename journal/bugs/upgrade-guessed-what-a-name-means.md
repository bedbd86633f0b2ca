# The upgrade bound a name to a namesake, or left it to miss a rename

**Found by:** An independent test of the operator's tools (ops-2, ops-3). The project had listed the rest (known-14, known-15).

**How it showed:** Under the search path `app, public`, a default with `draw('numbers')` drew from `app.numbers`, and after the upgrade from `public.numbers`. Numbers were given out twice.
So they were after a rename, if the upgrade had left the name as it was: one that two schemas have, one whose type a CASE implies, and one in an array.

**Cause:** The upgrade looked in two schemas, and took what it found for certain. It found the literals of stored expressions by their syntax. Nothing knew of the names that it had left.

**Fix:** The binder finds the literals of every kind of definition (`stored_names.h`). A name is bound only if one schema of the whole database has something that it can mean. Any other keeps its old meaning.
After each statement of DDL, `unbound_names.h` refuses if something that such a name may mean has been renamed, moved or dropped, unless the definition went too. It keeps no record, and reads the definitions themselves.
So it also covers databases that 0.5.0 has upgraded, and copies of a default that `LIKE` or a new partition makes. `status` has a note for each such definition.

The work that was set aside made the *use* of such a name an error. That stops payments which worked before the upgrade, so it was not taken.

**What cannot be known:** Whether 0.5.0 has bound a name wrongly, since the name is gone. The changelog asks to look at such defaults.

**Tests:** `NameUpgrade.*`. The former test expected a name to be bound to `public.numbers` although a third schema had a namesake, which was the bug.

**Cost:** A statement that renames or drops something reads the strings of the database's definitions. Each new primary does so once, in the background.

## What an independent test of this fix found

More names stay unbound than before, and a dump wrote each as a bare literal, which a restore looks up at once and without a search path (safe-3). Such a name is now shown as cast from text, which means what it meant.
A name in an array is still written bare. The guard also kept a table's indexes from being dropped, since it asked for all of the table's names, and now asks only for the one in the literal.
