# `status` could not show which nodes had been upgraded

## How it showed

Found by the tester of the operator's tools, at `22bcb8f5`. `8dac77e`, `978031b` and `22bcb8f` all call themselves 0.1.0, although formats differ between them.

## Cause

The number was never raised.

## Fix

This release is 0.2.0. The earlier ones cannot be told from each other, as the guide now says.

## Tests

`test_this_release_can_be_told_from_the_earlier_ones`.

## Cost

None.
