# A stream that failed withheld the sound commits before the failure

**Found by:** An independent test of the connectors (feed-2).

**How it showed:** A consumer was 20 payments behind when its publication was made anew. It got `55000` and no payment. Starting where the hint said, it went on without them.

**Cause:** The error left `FeedReader::read` before the batch that had been gathered was sent. The check of rights likewise refused a whole batch.

**Fix:** FR4 in `feed_reader.h`. Any error of a read cuts the batch at its last commit, and is raised by the next read. The batch records where each table first appears, so a missing right stops it there.

**Test:** `test_the_commits_before_a_failure_are_sent`, for four kinds of failure.

**Cost:** None.
