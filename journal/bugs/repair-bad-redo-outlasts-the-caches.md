# A change whose redo does not apply is lost with the last cache that has its page

[Redo that proves its result](../redo-proves-its-result.md) has since replaced this fix, and closed what it left.

## How it showed

The developers suspected it, and an independent test of the operator's tools reproduced it. It flipped a bit in the primary's memory, and let a statement overwrite that byte. Nothing noticed for 30 s.
After a restart, a table's leaf lacked the UPDATE, and a leaf of the catalog gave a column its old name back under `--without-proof`.

## Cause

The record names a wrong old value, so the stores skip it, although its new value is what was committed. They find that out only when they build the page.

## Fix

If the page has missed nothing before, the store applies an edit whose old bytes are off by one bit, or by any damage that ends within the edit. It still quarantines the page, and the repair still asks for consent, since this is a likely reading and no proof.

The first fix allowed a single bit, for fear of records with a wrong key or offset. But the primary applies each record to its own copy, and stops if that fails. So a committed edit was made from bytes that lay in the primary's page.
After damage to a key or a slot, those are another row's, and the store finds them in its leaf. If they are nowhere in the leaf, the value itself was damaged, and the new bytes are what was committed.

We first took any such edit, and an independent test showed that this invents values. A balance of 987654321 was zeroed, and then set to 500. The patch left out the high bytes, which were zero already,
so the store made it 987628020. A patch now needs two sound bytes on each side of the damage, not counting 0x00 and 0xff. No release had that bug.

A second independent test did the same with the rule for one bit: 1,000,000 was zeroed and set to 100, the patch's only byte was wrong in one bit, and the store made it 1,000,036.
A patch whose old bytes are all 0x00 or 0xff is no longer forced. Other wide damage can still look like one bit, if all that it changed beyond the patch equals the new value.

Old rights do not come back with a leaf of the catalog. The witnesses hold the newer signed head, so the rows that miss it are ignored.

## What is left

An edit is still skipped if the damage reaches its edge, as in most short patches, since the record says nothing of the bytes beyond. It is also skipped if its key is missing, if the page is quarantined already,
or if its old bytes are another row's. The last cannot be decided: two bits that turn a value into its neighbour's, and damage
that turns the neighbour's key into this one, give the same record. These ways were weighed, and not built:

| Option | Why not |
|---|---|
| Force those edits too | They would give a row a balance that was computed from another's, or mix two versions of a number |
| Log a checksum of the new value with each patch | It would prove a forced edit right, and is the next thing to try. It changes the format of redo, and adds bytes to every payment |
| Note that a quarantined page has missed nothing yet | The page's header has no bit left |
| Apply redo on arrival, to notice sooner | It takes a read of a page for each record, and the cache may still be gone before an operator acts |
| Take `--without-proof` away | A database without a backup could never open again |

## Tests

Those of `test/operations/test_faults_in_memory.py`. Two of them were expected to fail until the proof came.

## Cost

None while redo applies. Stores of different versions may build different images of such a page, until it is released.
