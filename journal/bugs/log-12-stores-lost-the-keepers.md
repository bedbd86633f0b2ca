# Nodes without a log lost the keepers once all of those had been replaced

## How it showed

After three replacements and a restart, they never got redo again.

## Cause

They followed replacements only in memory, and began again from `--keepers`.

## Fix

They also ask the keepers in their own placement, which is in their manifest. A node that was down for all three
replacements, or has lost its disk, has none that helps. So a node that has heard no keeper with a primary for 5 s looks in etcd. It takes up only
those that have a primary, and a log that includes its pages (G3), so what etcd says can do no harm.

## Tests

`test/log/test_stores_lose_the_keepers.py`.

## Cost

While there is no primary, each node without a log reads the roster every 2 s.
