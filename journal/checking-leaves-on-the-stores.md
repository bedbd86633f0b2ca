# Checking the leaves on the stores

**In short.** For `verify`, the stores check the leaves and send the primary 8 bytes about each. The primary reads only the
inner pages, and the leaves whose 8 bytes are not what their parent says. This replaces a walk that fetched every page.

## Problem

On separate machines [the walk](verifying-online.md) ran at 128 MiB a second, which is 3.7 hours at 1.5 TB. More tasks would not
have been enough. One primary's link carries about 30,000 pages a second, so even a walk that took all of it from the payments
would need an hour.

## Options

Only the last was built.

| Option | |
|---|---|
| Several tasks that fetch whole pages | See above |
| Fetch a slice of each leaf | A slice has narrower fences than its leaf, and the fences are what has to be checked. Each would also take a frame |
| Sum up a checksum of all fences, for each extent, on both sides | It needs no memory. But payments split some leaf of nearly every extent in the minutes between the two sums |
| The command joins the stores' digests with the primary's walk | It saves the stores one reading. But `Database::verify` would no longer be a check by itself, and the primary would have to keep state between the command's requests |
| **The primary asks for outlines, and uses them to skip leaves** | An outline is only a hint. If it is missing or out of date, the leaf is read as before, so the rules for a tree that changes stay as they were |

Opening an image already checks that its keys are in order and within its fences, so the stores needed no new check.

## What it costs

The stores read a third more: one copy of each page, beside the three that they compare. The primary holds 8 bytes for each
page, which is 0.8 GiB at 1.5 TB. The copies on memory nodes are no longer read, but each is checked whenever it is used.

## Measured

On the standard rig with nothing beside it, all of `verify` takes 46 s, most of it at the stores' pace of 160 MiB a second.
At scale 1024 beside 100,000 payments a second, on a busy machine, the outlines took 6 s and the walk 2 s.

**At 1.5 TB, by arithmetic alone:** 30 stores read 4 × 1.4 TB in 19 minutes, or in twice that if all had to
[give way to a log on their disks](backups-beside-payments.md). Meanwhile payments split some 1,200 leaves a second, so the walk
reads about three million pages. At the 8,000 a second of the old walk, that is 6 minutes.

A run on separate machines then showed that comparing the keepers' logs had become the longest stage, at 11.5 MiB a second. It
asked one keeper at a time for one piece. Now eight smaller pieces are under way at once.
