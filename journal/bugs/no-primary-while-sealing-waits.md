# No primary started while a full log kept it from sealing users

## How it showed
Found by its fixer, by trying it. With a full log, a database node that had users to adopt gave up every takeover. So
there were no reads and no logins, though a full log should only refuse commits (R10). An upgrade or a change of the secret could meet that.

## Cause
Adopting a row meant signing it, and the takeover waited for that commit.

## Fix
The primary first notes a digest of each row that it adopts, and lets exactly those count. It then signs them, and if that is refused it leads all the same and
tries every second. The adoption is remembered only once the signatures are durable, so a successor does it again.

## Tests
`test_users_are_adopted_while_the_log_is_full` in `test/security/test_storage_node_forgeries.py`.

## Cost
About a hundred bytes for each adopted row, for that term. The moment at which a forgery would be adopted comes again with each takeover until there is room.
