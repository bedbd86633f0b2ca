# CLOSE ALL ended the portal that was running it

## How it showed

Found by the tester of the fix for [a portal that was said to be missing](clients-portal-said-to-be-missing.md), which had caused it. A Describe of the portal
after its Execute gave `34000` and failed the transaction, and its name was free again.

## Cause

CLOSE ALL ended every portal. PostgreSQL spares the one that is running.

## Fix

So does `Portals::end_all_but`.

## Tests

`ExtendedQuery.CloseAllSparesThePortalThatRunsIt`.

## Cost

None.
