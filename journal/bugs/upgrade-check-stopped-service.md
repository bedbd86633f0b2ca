# The check after an upgrade stopped inserts, slowed a failover, or never ended

**Found by:** An independent test of the operator's tools (ops-5, ops-6, ops-7).

| How it showed | Cause | Fix |
|---|---|---|
| One open read kept `trust-indexes` waiting, and later tables refused new keys | Putting an index back took the table's exclusive lock | Only taking one out of use does. A plan that does without an index stays right |
| A failover during the check took over 8 s | Every new primary waited that long for the first pass | Only the first one does |
| The check never ended if a CHECK's function raised a code of its own | Ten classes of SQLSTATE counted as a verdict, and all others as passing failures | Only the classes that tell of the node's own state pass, and none that a function has raised |

**What remains:** An index that does disagree is taken out of use and built anew under the exclusive lock, and later tables wait for that.

**Tests:** `AnOpenReportKeepsNoIndexOutOfUse`, `OnlyTheFirstPrimaryKeepsItsClientsWaitingForTheCheck` and `ACheckWhoseFunctionRaisesACodeOfItsOwnBecomesNotValid`.

**Cost:** None.
