# Stores without a log went by their own `--log-limit`, and writes were refused with no fault

## How it showed

Found by the tester of the log. Three keepers had `--log-limit 64MiB`, and five stores without a log had the default. Of 1,500 writes of one client, at 6 MB/s
at most, 46 were refused. With the same limit on the stores none was.

## Cause

A store flushes so as to keep its checkpoint within a share of the log's limit. One without a log took that from its own flag, 4 GiB by default. So it saw
no reason to flush, and the keepers, which free their log by its checkpoint, filled up.

## Fix

A store without a log asks each keeper for its limit, and asks again after any report has failed, since the keeper may have restarted with another. It goes by the
least of those and its own, for flushes, for checkpoints, and for saying that its checkpoint is overdue.

The question is a new request, `log_limit`, because earlier stores would refuse a longer answer to their report.

## Tests

`ANodeWithoutALogKeepsPaceWithTheKeepersLimitAlsoOnceThatIsLowered` in `src/storage/fleet/balancer_test.cc`. Without the fix, the lag reaches the whole limit.

The first case had no refusal afterwards. Nor had it when new stores began beside keepers of `22bcb8f`, and those were then upgraded one by one.

## Cost

A keeper of an earlier version closes the connection at that question, and logs a warning: once a minute for each store. Until one keeper is upgraded, the stores
go by their own limit, as before. One keeper with a smaller limit than the others makes all stores without a log flush sooner.
