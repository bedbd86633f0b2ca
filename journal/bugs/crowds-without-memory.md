# Admitted clients got "out of memory" for a payment, and the memory did not come back

## How it showed
Independent tests of the limits, and a run on separate machines. With 6,500 to 9,900 clients, payments got `53200` when the primary had 32 or 64 workers, when clients kept 8 to 128 in flight through a gateway,
when one row was held for 3 s, or when a memory node paused. The primary reached 880 MiB where its bound was 544. Afterwards it was idle and Healthy, and refused logins. With batches, 1,024 clients were enough.

## Cause
Nothing asked the budget before a request began. Each worker had 160 stacks that were never freed, each stream 16 KiB of credit, and all who had waited for 100 ms were let in. A stream kept its last replies until its client sent more.

## Fix
[Admission by memory](../admission-by-memory.md).

## Tests
`Admission.*` in `pgwire/queries/admission_test.cc`, and `BatchPlaces.AThousandBatchesThatWaitForEachOtherStayWithinTheBudget`. The workload `wages-in-a-crowd` has the batches.

## Cost
While memory is short a transaction waits, and may get `53000` after its `queue_timeout`. A gateway's first request above 1 KiB takes one more round trip to the primary, and so does the first after an idle second.
A client that sends more than that to a busy session and closes at once, without reading, may have the rest dropped, as was so beyond 16 KiB.
One writer's connections leave 8 MiB to other users, in place of 17. With more than 16 workers the cache is 2 MiB smaller for each, or the tail has 64 MiB.
