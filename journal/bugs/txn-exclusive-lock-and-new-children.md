# LOCK IN EXCLUSIVE MODE let new children in

**Found by:** An independent test of isolation and locks.

**How it showed:** The holder counted children that then changed.

**Cause:** A child takes only a reader's lock on its parent's table. The engine has no mode between that and a writer's.

**Fix:** A table has a second lock, `new_children`. Children hold it in a weak mode, and EXCLUSIVE in a strong one.

**Test:** `test/differential/test_small_agreements.py`.

**Cost:** A transaction takes one more weak lock, and one count of references, for each table in which it finds parents. A table counts 256 bytes more.
