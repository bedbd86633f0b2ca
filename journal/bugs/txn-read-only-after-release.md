# READ ONLY that was set inside a savepoint survived RELEASE

## How it showed

Found by a developer, by comparing with PostgreSQL, where the transaction may write again after the RELEASE.

## Cause

The mode is kept as a setting, and settings outlast a RELEASE.

## Fix

RELEASE puts back the mode that the savepoint began with.

## Tests

`Session.ReadOnlyEndsWithTheSavepointInWhichItWasSet`.

## Cost

None.
