# The load generator reported losses that the database had not caused

**Found by:** A run with 16 transactions in flight through 17 faults. It counted 67 payments as missing and 18 as posted twice, while a second client's record of the same run was clean.

**Cause:** After a refusal the generator dropped a link to a former primary, although later requests on it were unanswered. It kept those in its list, and matched them with the next connection's replies.

**Fix:** A link is left only when nothing is in flight, and `Pool::disconnect` checks that.

**Wrong guess:** The first suspect was the latest change to the engine, which keeps leaf hints from one transaction to the next.
