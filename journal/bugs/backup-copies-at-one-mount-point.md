# Copies of one backup at one mount point share a record

## How it showed

An independent test of backups found it. Two disks take turns, and each has a copy of one backup. When it expires on one, the other loses its log.

## Cause

A record is known by its backup and its path, which are the same for both.

## Fix

It is open. A tombstone that [names its directory](backup-copied-tombstone.md) does not help, since the path is the same.
Not tried: expiry gives each directory that it sees a random id, which records and tombstones bear beside the path.

## Test

The expected failure "copies at one mount point".
