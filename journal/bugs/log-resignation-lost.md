# A keeper could miss a resignation, and the successor waited out the lease

## How it showed
`Lease.IsHandedBackByAWriterThatResignsWhileItsTailIsStillInUse` failed once its schedule had moved. It is also the test.

## Cause
The writer hung up once a majority had its last tick. The third keeper's report then met a closed connection, and the resignation was not read.

## Fix
The writer gives the keepers that are at work up to 10 ms to report. Counting only a majority's leases was tried first, and did not help when that keeper was among the first to vote.
