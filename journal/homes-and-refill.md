# Which memory node holds a page, and how copies get there

> The refill and the probes below have been replaced: see [direct-refill.md](direct-refill.md). The homes stand.

**In short.** A page's *home* is computed from its id and the nodes' names, so a new primary finds the old one's copies
without being told. A background *refill* takes copies to their homes, at 8,000 pages a second if they are lost and
2,000 if not.

## Problem

Memory nodes join, drain, fail and return, and only the pages of the node concerned should move. A new primary starts
with an empty directory, and must still find the copies (R8).

## Homes

Homes come from weighted rendezvous hashing of the nodes' names (`src/memory/placement.h`). It gives each of 32,768
buckets of pages four nodes in order of preference, and the home is the first of them that answers in time. A successor
computes the same table and presumes each copy to be at home. Recording which node holds each page in storage or etcd
was rejected on paper: it would make a write of every eviction.

Two things had to be mended:

- A page whose four nodes were all down had no home, however many others were up. The table is now made anew without the
  dead nodes once four or more are down (`7003c41`).
- A new primary asks the nodes in the background which copies they still have. At first it asked about all of a node's
  pages within a few milliseconds, ahead of its own first misses. Those probes are now paced (`1062791`).

## The pace of the refill

The refill had one pace, 8,000 pages a second, chosen for a node that is lost. Between machines, a node that joined at
that pace took the payments' p99 from 14 to 23 ms, since its pages cross the primary's link twice. A page whose holder
still answers now moves at a quarter of that pace (`c5ae17a`), and a join now takes the p99 from 15 to 20 ms. A full
node of 128 GB then takes an hour to move. Copying from node to node would spare the primary altogether, but the nodes
would need to know each other, and the copy would race the forwarded redo. That was only reasoned about.
