# A writer with one snapshot walks a leaf's history for each row

**Open.** It costs time, and no answer is wrong.

## How it showed

On `0587386e`, seed 1087 of the cluster's simulation failed: with all memory nodes down, a payment had waited 5 s for a row lock. The seed passes on
later commits, but nothing in them addresses the cause. Any change to the engine gives a seed another schedule.

## The cause

The holder was a transaction above READ COMMITTED that had locked many accounts, and was now writing them. Each write took up to 0.1 s.
Its stacks showed that nearly all its waits were for the file of spilled history, below `Writer::has_changed_since_snapshot`.

The row's leaf had changed since the snapshot, so the writer followed the leaf's records back to it, with one read of the disk for each. A fold had also been
under way at the snapshot, so `was_only_folded` followed them twice more. It did all this for each row, although it had checked the same rows when it locked them.

Our first guess was the new pacing of bulk work in a congested log. But the count of bulk waits stood still throughout.

## What would fix it

- A row that the transaction has locked and checked cannot have changed since, so the second check could go. That needs the verdict to be kept with the lock,
  through savepoints and spills.
- The keys that a leaf's history has changed could be kept for the next row of that leaf.

Both change the detection of conflicts, where a mistake loses an update. Neither has been tried.
