# Nodes without a log lost the keepers once all of those had been replaced

## How it showed

After three replacements and a restart, they never got redo again.

## Cause

They followed replacements only in memory, and began again from `--keepers`.

## Fix

They also ask the keepers in their own placement, which is in their manifest. A node that was down for all three
replacements, or has lost its disk, still needs one present keeper in `--keepers`.

## Tests

`test/log/test_stores_lose_the_keepers.py`.

## Cost

None known.
