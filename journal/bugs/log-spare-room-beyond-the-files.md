# Spare room was granted although no keeper had a file for it

## How it showed

Found by a developer who read [the bound on grants](log-grant-beyond-the-files.md). It has not been seen in a running cluster.

## Cause

The room for a new placement after the loss of a store (M5) was not bounded by the keepers' files (M6). If their disks were full and they did not know it yet, that
record could take a place in the log that could not become durable.

## Fix

It has the same bound as a commit, and asks for more files in the same way. The balancer tries again in its next round.

## Tests

`Admission.SpareRoomEndsWithTheFilesTooAndAsksForMore`.

## Cost

A placement that needs a new segment is written a round later.
