# The first primary after a restore believes forged users

## How it showed

The guide listed it. We gave the stores a forged user, and spoiled the signed head in their pages. The running cluster ignored the user. In the restore of its backup, that user logged in. With the head left alone, it did not.

## Cause

No witness of a restored log has a head, so the one in the pages counts, and without any, all rows do.

## Why it is open

| Option | Why not |
|---|---|
| Ignore rows of the present format that have no head | The forger writes them as 0.1.0 did, or signs a head with a key of its own |
| Demand the present key | A restore makes a new secret, and must work when the old one is lost with the cluster |
| Have the backup take the head from the witnesses, and the restore hand it to the new keepers | It would stop one lying store, and is the next thing to try. It needs a new format of backups, and a rule for the heads that the archive adds later |

Whoever can rewrite the backup itself can always forge it, since a restore has nothing else to go by.

## Tests

`test_a_forged_user_does_not_come_to_life_in_a_restore` in `test/security/test_storage_node_forgeries.py`. Its case "no head" is expected to fail.
