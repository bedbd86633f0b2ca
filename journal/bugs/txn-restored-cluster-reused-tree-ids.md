# A restored cluster gave out the id of a dropped tree again

**Found by:** An independent test of the core and the operator's tools (core-1).

**How it showed:** After a restore, a `DROP TABLE`, a switchover and a `CREATE TABLE`, a standby answered every read of the new table with `XX000 tree N does not exist`, while `status` said Healthy.

**Cause:** A primary numbers trees from its epoch, and a restored cluster counts epochs from the beginning. It therefore went on from the highest id that still existed, which forgets dropped trees.
The standby removed the id from its catalog when the old tree's pages were freed.

**Fix:** Where stored ids have reached the epoch, each primary takes the next series of 2^32 ids, and every commit that drops a tree also writes that series into a note. So either a tree or the note tells the next primary.
Writing the note when the database opens would have been simpler, but a database must open on a full log.

**Test:** `Large.NorThatOfOneWhichAnEarlierPrimaryHasDropped`.

**Cost:** One more entry in a commit that drops a tree, in a restored cluster only.
