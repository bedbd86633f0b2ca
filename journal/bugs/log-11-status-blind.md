# `status` said Healthy while the primary was cut off from the page stores, or the log was full

## How it showed

Every miss failed with "no storage node can be reached", under Healthy. And after a switchover with a full log, the verdict was Healthy
until a client had been refused.

## Cause

The primary knew a store's health only from the keepers, and a full log only from having refused a commit.

## Fix

The page client probes each store that it has not heard from for a second, and `status` names one that is not connected or has left a request
unanswered for 1.5 s. The log is full when less than 64 KiB of room is left, whoever has asked.

## Tests

`test/log/test_status_blind.py`; `Health.APageStoreThatOnlyThePrimaryCannotReachIsNamed` in the simulation.

## Cost

One small request a second to each idle store.
