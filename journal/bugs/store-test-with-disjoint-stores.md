# A test of a full log stopped two stores that shared no shard

## How it showed

Once, on a very busy machine, `test_a_lost_store_is_replaced_although_the_log_is_full` wrote 300 MB through a log of 64 MiB with two stores dead. That could have been log freed against D7.

## Cause

An independent test paused stores during the first balancing. In 3 of 17 starts the two that the test names then held no shard in common, so the log rightly never filled. The unchanged test failed there in the same way.

## Fix

The test reads the manifests, and stops two stores that share a shard. Its limits, load and assertions are as they were.
