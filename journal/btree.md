# How the B+tree is latched and reshaped

**In short.** Every node says by itself which keys it is in charge of, so a descent holds one latch at a time. Splits
and merges are logged apart from commits, and change no row.

## Problem

A descent may miss at any level, and then sleeps for a round trip. It cannot hold a latch meanwhile, so when it wakes,
the tree may have changed shape. And a commit must be one atomic group that is refused or slowed only before it changes
anything (R10), although it may need any number of splits.

## Choices

They were reasoned about, and the alternatives were not built.

- **Nodes carry their fence keys, root and level.** So a descent holds one latch at a time, checks where it has landed,
  and begins again at the root if it is lost. Optimistic lock coupling, in which a reader takes no latch and checks a
  version afterwards, would save the atomic instruction on the root. But it reads bytes that are being changed, which
  would blind ThreadSanitizer exactly where it is most needed. [page-latch.md](page-latch.md) later removed that cost in
  another way.
- **Splits happen before a commit, in groups of their own, with the pending keys in view.** A commit is then leaf
  records only, and a bulk load's rows are logged once and never moved. [loading.md](loading.md) says where a leaf is
  split.
- **Merges happen in the background**, so no commit waits for one.

## A wrong guess

A test that erased every row of a tall tree left 95 pages behind. We blamed the merge for climbing only once: an only
child has no sibling until its parent has merged. Mending that (`b183eb8`) freed 3 of the pages. The rest stayed
because, with keys of 1.5 KiB, the two fences and one child already made a node too full to count as sparse. Fences no
longer count (`cd24645`).
