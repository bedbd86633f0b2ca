# A change whose redo does not apply is lost with the last cache that has its page

## How it showed

The developers suspected it, and an independent test of the operator's tools reproduced it. It flipped a bit in the primary's memory, and let a statement overwrite that byte. Nothing noticed for 30 s.
After a restart, a table's leaf lacked the UPDATE, and a leaf of the catalog gave a column its old name back under `--without-proof`.

## Cause

The record names a wrong old value, so the stores skip it, although its new value is what was committed. They find that out only when they build the page.

## Fix

If the old value is off by a single bit, and the page has missed nothing before, the store applies the edit. It still quarantines the page, and the repair still asks for consent, since this is a likely reading and no proof.
With that, both reported faults lose nothing.

## What is left

Bad redo is noticed no sooner than before, so the reported case that waits 30 s for that still fails. Any other record that does not fit is still skipped. These ways were weighed, and not built:

| Option | Why not |
|---|---|
| Apply every edit by force | A record with a wrong offset or key looks the same, and would put bytes into a row that never held them |
| Apply redo on arrival, to notice sooner | It takes a read of a page for each record, and the cache may still be gone before an operator acts |
| Take `--without-proof` away | A database without a backup could never open again |

## Tests

The last two of `test/operations/test_faults_in_memory.py`. With two flipped bits, both are expected to fail.

## Cost

None while redo applies. Stores of different versions may build different images of such a page, until it is released.
