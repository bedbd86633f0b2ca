# `status` named a crawl in place of what the operator had to do

## How it showed

In one run of `make test`, restarted keepers needed `--trust-disk`. `status` had said so, and a moment later said only that the database node crawls.

## Cause

A crawl replaced every other trouble of a database node, on the assumption that it explains them. It explains late keepers, but not an empty disk. And a node that cannot take over stays so however fast it runs.

## Fix

A crawl is added to the other trouble, as lost packets already were.

## Tests

`test_status_names_a_crawl_beside_the_other_trouble` in `test/operations/test_slow_machines.py`.

## Cost

None.
