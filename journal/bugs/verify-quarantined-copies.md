# `verify` passed although every stored copy of a page was quarantined

## How it showed

Found by an independent test of the operator's commands. The primary's cache still had the page.

## Cause

The copies agreed, and their digests did not carry the mark.

## Fix

They do, and `verify` names the page. One that has just been released stays quarantined until it is freed, so it looks again for up to 5 s.

## Tests

`Verify.NamesAPageOfWhichAllCopiesAreQuarantinedUntilItIsFreed`.

## Cost

`verify` fails for as long as an old snapshot keeps a released page.
