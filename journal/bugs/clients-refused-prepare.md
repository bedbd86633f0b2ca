# A PREPARE that got `53000` existed

## How it showed

An independent test of the drivers paused two storage nodes. The retry got `42P05`.

## Cause

A refusal took back the statements of Parse, but not those of PREPARE.

## Fix

It now drops those whose replies it has replaced.

## Tests

`Confirmation.ARefusedPrepareCanBeRetried`.
