# The first primary after a restore believes forged users

## How it showed

The guide listed it. We gave the stores a forged user, and spoiled the signed head in their pages. The running cluster ignored the user. In the restore of its backup, that user logged in. With the head left alone, it did not.

## Cause

No witness of a restored log has a head, so the one in the pages counts, and without any, all rows do.

## Options

| Option | Outcome |
|---|---|
| Ignore rows of the present format that have no head | The forger writes them as 0.1.0 did, or signs a head with a key of its own |
| Demand the present key | A restore makes a new secret, and must work when the old one is lost with the cluster |
| Have the backup take the head from the witnesses, and the restore hand it to the new keepers | Chosen for 0.5.0, with format 5 of the label |
| Put only the head's counter, digest and key in the label, and admit only the administrator if the pages lack that head | One liar could then lock every user out of a restore. The whole head has at most 9 KB, and with it only the forged buckets are ignored, as in a running cluster |
| Ask at the start of the backup | A liar could bring back whoever was dropped during the hours of copying. It asks when the last page has been copied |
| Hand the head to the first database node | That has no directory yet when storage nodes are restored one by one |

The archive adds later heads. They count if the label's key has signed them, or the present one. A change of the master secret leaves no chain of signatures, since the new
primary lacks the old key. So the restore also trusts the key of the secret that it is given. Without that, users who changed after the new secret are ignored, and named.

The keepers' witnesses had to let the roles `backup` and `administrator` read. A head holds only digests, and those roles can read the rows anyway.

Whoever can rewrite the backup itself can always forge it, since a restore has nothing else to go by.

## Tests

`test_a_forged_user_does_not_come_to_life_in_a_restore` and the four that follow it in `test/security/test_storage_node_forgeries.py`, and `NoOneKeeperCanHideOrReplaceTheHeadOfARestore`.
