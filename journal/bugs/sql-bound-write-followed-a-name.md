# A bound write went to the table that had taken the name, if its own was changed further

## How it showed

Found by the tester of the clients. A session bound `DELETE FROM t`, swapped the names of two tables, set a default on the old one, and ran
the portal. The rows of the other table were deleted. Swapped or dropped columns were written wrongly in the same way.

## Cause

A bound plan was [kept across a RENAME](sql-04-portal-bound-too-late.md). After any further change its text was planned again, whatever that meant by then.

## Fix

It is planned again only if its tables and their columns have kept their names and places. Otherwise it is `55006`.

## Tests

`Portal.AWriteIsRefusedIfItNeedsANewPlanAndItsNamesMeanSomethingElse`.

## Cost

That refusal, also where the statement does not mention the column that was dropped.
