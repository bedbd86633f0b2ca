# A page names its tree, and a repair builds the tree anew

## The problem

`release-page` mended a quarantined node in place, from the storage layer, with callbacks into the layers above. Eleven entries in
[bugs/](bugs/README.md) and four known issues came from two facts that this code did not have:

- It did not know that a tree is an index of a table. So a released leaf left the two in disagreement: searches missed rows, and UNIQUE
  took duplicates.
- A page named its tree only by the root, and roots are reused. Whether a leaf that no parent names belonged to this table or to a dropped one
  was inferred from the ages of pages, and an earlier release could make a leaf look young.

## The name of a tree

| Option | Why not |
|---|---|
| Never reuse a root | Each staged write set and each TRUNCATE would cost a page for ever |
| The 64-bit id of the transaction layer | TRUNCATE and a large commit give one id several physical trees |
| A counter in the allocator's totals | A repair of that page would have to read every page to find the counter again |
| **The root, and the end of the log when the tree was created** | Chosen. It needs no stored state |

We call the second part the generation. It is in the page's header, which stays at 48 bytes since four small fields now share a byte. In redo
only a format record has it, so a split is 8 bytes longer and a payment's group is the same. A slice leaves it out, so the usual fetch is the
same too. Searches do not compare it. The list of trees repeats it, because a root whose format did not apply has forgotten it.

Old trees have generation zero and keep it, so the upgrade rewrites no page. Zero becomes a unique name as soon as the pages that dropped
trees left behind are freed, since no new tree gets it. To find those, the primary reads the allocator's maps and the inner nodes, but no
leaves. Until it has recorded that, an old tree adopts only leaves to which one of its nodes points.

## The repair

| Option | Why not |
|---|---|
| Mend in place, and mark the table's indexes invalid | One more state for every plan and writer, and all the inference stays |
| Lock the table, and copy what can be read | One bad leaf would stop all writes to the table for as long as the copy takes |
| **The online builder, on a change feed that reads around the damage** | Chosen |

The keys that a search cannot reach are the same that nobody can write. So they are copied once into a private tree, from the leaves that bear
the tree's name, and the feed's scan reads that tree in their place. The builder only had to take its feed from the caller.

The list of trees and the catalog cannot be repaired by a primary, since none starts without them. The command opens the B+trees itself, salvages
with the same code, writes new nodes, and replaces the root last. For that the administrator may read pages as a primary does. It could
already copy them, and write to the log.

A tree that the list has lost is stood in for by a root at which every search fails. Nothing is written for that, and DROP, TRUNCATE and the
repair need no special case.

`src/btree/salvage_test.cc` loses random records of splits and merges, and expects each key to be right or reported. It runs 20 seeds, and 1,500
passed once. With the generation ignored and needed strays freed, two of its tests fail.

## What it costs

One run, with a whole cluster on three cores of a busy machine. The table had 600,000 rows and a unique index, 330 MiB in all, and one quarantined
leaf. Four clients updated it throughout.

| Step | Time |
|---|---|
| The refusal, which reads all leaves | 1.1 s |
| The rewrite | 10.1 s |
| The longest of the 9,118 updates beside those two, none of which was lost | 68 ms |
| Rebuilding the allocator's map, afterwards | 1.1 s |

Nothing was measured at full size. There a rewrite should take as long as one by ALTER TABLE, and one more scan. Each search for strays reads all
inner nodes, and a release of a table's page makes three.

## Wrong guesses

- We thought that no index would need a mark as invalid, since a quarantined page already fails each search that reaches it. But an index that
  0.2.0 spoiled has no such page, and one that let a duplicate in cannot be built anew. It went on missing rows. So the upgrade's check now commits
  that mark as soon as it finds a disagreement. Searches go around the index, and a unique check or a foreign key that needs it gets `XX001`.
  Marking every old index until it is checked would close the rest of the gap, and would stop every upgraded ledger for hours.
- We meant `--without-proof` to be the consent for lost rows too. But in 0.2.0 that flag took more rows, and a script that passes it would now have
  given rows up. Consent has flags of its own.
- We meant to find stray pages by following pointers from the roots. A split between reading a parent and its child hides a whole subtree from such
  a walk, and its leaves would have been freed. The search goes through each level by key, and checks each stray once more before it is freed.
- The first version salvaged the list of trees before it rebuilt a map of the allocator, and that salvage needs the maps. A test with both pages
  quarantined found it.
