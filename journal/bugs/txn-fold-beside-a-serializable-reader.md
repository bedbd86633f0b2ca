# A fold failed a serializable reader

**Found by:** The manual listed it (known-68).

**How it showed:** A transaction that had read the rows of a large commit got `40001`, although nobody had changed them.

**Cause:** The validation took the fold's edits in the log for changes.

**Fix:** Before it fails for a key, it asks whether the fold of an overlay of its snapshot explains the edit, as a writer does (`SeenFolds`).

**Test:** `IsNoConflictForASerializableReader` and `HidesNoChangeFromASerializableReader`.

## What remains

What is logged during the commit itself is checked under the log's latch, where no page can be read. A fold's edit that lies there is still a conflict. Waiting for the fold would hold the transaction's locks for all that time.
