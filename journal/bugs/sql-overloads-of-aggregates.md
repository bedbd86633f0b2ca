# Built-in aggregates hid a user's overloads

**Found by:** The author of [the lookup of functions](sql-builtin-wins-over-the-search-path.md), who left it open.

**How it showed:** A user's `count(int)` was not called, and a user's aggregate `max(uuid)` was not found.

**Cause:** Aggregates, window functions and `make_interval` were bound by name before any choice.

**Fix:** They have stand-ins, as `concat` has, and take part in the one choice. A function and an aggregate may share a name.

**Test:** `test/differential/scripts/overloaded_aggregates.sql`.

**Cost:** If a user has a function of such a name, a call's arguments are bound once more.
