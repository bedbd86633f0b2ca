# `status` said Healthy once commits had been slow for five minutes

## How it showed

A review of the promises found that the manual had narrowed this one: "After five minutes, a lower rate counts as usual". So a disk that stayed slow ceased to be reported.

## Cause

`BacklogMeter` ended every episode after five minutes, in case the workload had changed.

## Fix

The five minutes count from when the backlog last grew. A crowd that keeps up with the usual rate still becomes usual, and one that falls further behind never does.

## Test

`BacklogMeter.ALowerRateNeverBecomesUsualButACrowdThatKeepsUpDoes`. It replaces a test that demanded the old rule. It was not tried on a real slow disk.

## Cost

A workload that suddenly turns heavier for good is reported until its crowd has thinned for three periods, or the primary changes.

## What remains

A load that was too much from its start is not noticed. Its queue is in the clients, and the meter sees the same figures as for a batch that runs flat out.
