# After the upgrade, an index on a mended expression missed rows

An independent test of the fix to domains found it (recheck-2), before that fix was released.

## How it showed

0.3.0 had built a unique index on `cents(rate)`, whose argument is a domain with two decimals. After the upgrade a lookup found nothing, the
index took a duplicate, and a DELETE left its entry behind. `status` said Healthy.

## Cause

Mending an immutable function changes the keys that an index should have. We had foreseen that, and meant to answer it with a step in the
changelog. But a user who misses that step gets wrong answers.

## Fix

`IndexUpgrade` also runs once for a database of 0.3.0. Before the first client it withdraws each index whose text has a pattern, a square root or a
stored function. It then compares each with its table, and builds anew those that disagree. The note `rows_compared` now ends as the version
whose expressions the indexes agree with, so the next such fix adds one stage.

Withdrawing every index on an expression would need no list. But a large ledger with a unique index on `lower(email)` would then refuse new keys
for as long as the check takes, for nothing.

A second independent test then stored a value that is too long for the argument's domain (slots-6). Its key can no longer be computed, which ended the comparison
of all the table's indexes, and `status` named none. The indexes are then built one by one, so that the others come back and the failing one is named. That case
was run against the program of 0.3.0, and has no fixture here.

## Test

The fixtures of 0.3.0 have that index, and `check_objects` in `test/old_data/objects.py` uses it after an upgrade and after each kind of restore.

## Cost

Until its check has ended such an index is not searched, and a unique one refuses new keys. Generated columns and CHECK constraints
[came later](repair-old-rows-break-a-check.md).
