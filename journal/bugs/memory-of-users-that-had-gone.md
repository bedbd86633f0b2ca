# Each user that had ever logged in kept 13 KiB

## How it showed
An independent test of the limits made users, logged in once and dropped them. After 78,000 the primary had 1,057 MiB, and its budget showed 7.

## Cause
The map from a user to its `UserMemory` was never erased from.

## Fix
`UserMemories` forgets those to whom nothing is charged, whenever 64 more have come.

## Test
`UserMemories.UsersThatHaveGoneAreForgottenAndOneWithAnAccountIsNot`.

## Cost
A user that was forgotten takes a mapping at its next login. The 13 KiB of each user that is logged in are still beside the budget.
