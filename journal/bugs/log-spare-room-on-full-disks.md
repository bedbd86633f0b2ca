# Two lost holders were not replaced if the log had filled the keepers' disks

## How it showed

Found by an independent test of the operator's orders. The primary logged "the log has no spare room" for good.

## Cause

Keepers held room back for a new placement only below the log's limit, and not below the end of their files on a full disk.

## Fix

On a full disk they hold back an eighth of a segment.

## Tests

`test_two_lost_holders_are_replaced_although_the_log_has_filled_the_keepers_disks`.

## Cost

With spread pages, commits are refused up to 2 MiB sooner on a full disk.
