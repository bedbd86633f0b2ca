# An upgrade waited for the archive, and the archive then stood still for 26 s

## How it showed

Four clients paid through a gateway, and `spillway upgrade` restarted the nodes in place. The archive lay in MinIO, behind a proxy that delayed each request. Each figure is of one or two runs on a busy machine.

| The bucket | The slowest payment, before | After |
|---|---|---|
| Answers at once | 0.5 s | 0.5 s |
| Takes 150 ms | 1.4 s | 0.4 s |
| Answers 503 | 3.1 s | 0.3 s |
| Hangs | 11.0 s | 0.9 s |

N16 allows 5 s. And with a bucket 80 ms away, no object was uploaded for 26 s after the upgrade. Had the region been lost then, so would all those commits, where the guide says 3 s.

## Cause

A keeper that hands over to the next program destroyed its archiver as one that stops does. That first archives all that the node has, for up to ten seconds (AV7).

A keeper that starts compares the last 64 objects with its log, and did so one by one, with two requests for each. That takes over 10 s at such a distance, and none of the three uploads meanwhile.
Each then took that time for the bucket's usual delay, and waited up to 15 s more for another to upload.

## Fix

The archiver of a keeper that switches is cancelled, since the next program goes on where the archive ends. A request that hangs takes up to a second to be cancelled.

Objects that follow each other are fetched 32 at a time, within the size of one large object. The first look no longer counts as a wait for the uploader. The same run now has its first object 4.9 s after the command began.
To check fewer objects would have been simpler, but a keeper would then free log on another's word (BA1).

That still lost more than 3 s with the region. So a keeper that starts now goes by the objects' names at once, and checks them meanwhile in another task, while it counts no more as archived than it has checked (BA5).
It uploads again the log of one that fails. That includes the oldest, if it has freed the beginning of that one's log: it used to go on from there, before any new log.
And until it has seen an upload, the keeper of rank 0 does not wait for another, and the others wait a second less. In the simulation, with a bucket 80 ms away, each commit after an upgrade or a restart of all keepers is there within 1.5 s.

## Tests

`Buckets.AnUpgradeDoesNotWaitForABucketThatHangs` and `Buckets.UploadsToAFarBucketGoOnAtOnceAfterAnUpgradeOrARestartOfAllKeepers`, and `Buckets.AnObjectThatFailsTheCheckAtAStartIsUploadedAgainBeforeItsLogIsFreed`.

## Cost

The last second before the pause reaches the bucket only after it. Each start of a keeper may add a small object. Under a heavy load the check at the start is bound by bandwidth, which has not been measured.
