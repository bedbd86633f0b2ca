# A user who may write took the primary beyond its bound, by fragmenting the heap

## How it showed

It was a known issue at `3e16284`.
250 connections, each below 1 MiB, prepared statements, closed nearly all, and went on with longer names. A primary that may
have 528 MiB came to 600. A read-only user could also lay its blocks around the texts in the statistics of statements, and
so left 74 MiB resident that nobody paid for, where those texts need 5.

## Cause

Holes were counted only around the blocks of large connections, to spare payments the work. And blocks that are charged to
nobody shared their pages with those of clients.

## Fix

Every block of every client is watched (MA5). Charging each user for all its pages would count a shared page many times, and
refuse a hundred modest users. So the process counts each page once, and that goes into the budget; a user's own holes only
decide whose share they come out of. A user with more than 32 MiB of holes loses the 24 KiB by which a connection may be over
its share, since thousands of connections could fill new pages with those again and again. Clients' blocks come from a heap
of their own on each thread.

A threshold for each user, as readers had, would not do: the attack can stay below it and repeat itself for every size of block
and every worker.

## Tests

`test/security/test_writer_takes_all_memory.py`, `MemoryAccount.UsersWhoShareAPageDoNotCountItTwice` and
`MemoryAccount.AUserWhoKeepsManyHolesGetsNoGrace`. The attack on the grace was not made on a real primary.

## Cost

Two more atomic operations to allocate a block, and two to free it. An update took 37 to 42 us of CPU time, against 37 to 40
before, on a machine too busy to tell those apart. Holes that arise by chance, as when most of 5,000 connections leave, now
shrink the budget until they are filled.
