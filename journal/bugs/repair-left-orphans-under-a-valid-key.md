# A repair left orphans under a foreign key that counted as valid

## How it showed

The developers had seen the orphans, and an independent test of the operator's tools showed the rest. After `release-page --discard-rows` on a parent, the report named only the parent, and
`VALIDATE CONSTRAINT` succeeded without looking.

## Cause

`rebuild_table` mended only the indexes.

## Fix

The commit that gives up rows makes the keys from and to the table `NOT VALID`. Each is then checked in a transaction of its own, and becomes valid again or is named in the report. Checking before the commit would
have kept the parent locked for a scan of every child.

The test also showed that `VALIDATE CONSTRAINT` on a partitioned table did not check its partitions' copies of a foreign key. It does.

## Tests

`test/operations/test_repair_beside_foreign_keys.py`.

## Cost

Such a repair reads each child table once, beside the traffic.
