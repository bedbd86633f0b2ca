# A store that returned from a partition copied its shards anew

**Found by:** An independent test of [the fix that moves shards only to fit stores](orders-stores-out-of-the-primarys-reach.md), which had caused it.

**How it showed:** The store copied 30 MB of an idle table of 60 MB, where it had copied nothing before.

**Cause:** The planner stopped awaiting it once it had read the log. If the primary's link came back later, it had not been given its shards, and dropped them.

**Fix:** It is awaited until it is fit too.

**Test:** `test_a_lost_store_keeps_its_shards_if_its_link_to_the_primary_heals_last` in `test/log/test_nodes_out_of_reach.py`.
