# `release-page` deposed a sound primary, and so lost the only sound copy of the page

## How it showed

An independent test of the operator's tools found it. With etcd away for 3 s, the epoch went from 1 to 3, and an acknowledged UPDATE was in no copy of the page any more. A paused primary had the same fate.

## Cause

The command took a survey that had failed, or that showed no primary, for proof that there was none. It then took the log before it knew what page it was.

## Fix

It takes the log in two cases only. Either the primary has said that it has no sound copy, and the operator has given `--without-proof`. Or the keepers say that they hear no writer, and
a database node answers that could lead, and so would take the log anyway. The keepers' word alone would not do, since they do not hear a paused primary either. The command asks again before each attempt.

## Tests

`test_a_release_deposes_no_primary_that_it_merely_cannot_find` in `test/operations/test_faults_in_memory.py`.

## Cost

A page of the catalog cannot be released while no database node runs.
