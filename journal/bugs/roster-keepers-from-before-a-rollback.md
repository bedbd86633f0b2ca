# After a rollback and a second upgrade, no primary started

## How it showed
Found by the tester of [the fix for the lone keeper](security-keeper-chose-the-voters.md), which caused it. The cluster went back to `978031b`, two of three keepers were replaced, and it was upgraded again. No node took over.

## Cause
That version neither updates nor deletes the list of keepers in etcd, and the upgraded node went by it.

## Fix
KM3. That version does save `roster.json` without the memory. A node that finds it so believes any keepers, as the documents say of an upgrade, until the list agrees with them or it has led.

The same tester put back a copy from before two replacements, beside an etcd that remembered them. That stays a known issue ("doubted keepers"): it is the very state in which etcd keeps
[former keepers](log-former-keepers-elected.md) from electing a primary, and only the operator knows which is meant.

## Tests
`test_what_etcd_has_kept_through_a_time_under_an_older_version_stops_no_takeover` in `test/security/test_known_keepers.py`.

## Cost
A keeper that lies from a node's upgrade on is believed by that node, even if etcd knows better. `roster.json` has one more field.
