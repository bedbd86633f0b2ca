# The feed ignored `binary`, and left out values that PostgreSQL always sends

## How it showed

A review of the manual's differences found both. A consumer got no value for an unchanged text of 128 bytes, although PostgreSQL TOASTs only in rows of over 2 kB.

## Cause

Both were chosen for speed and simplicity.

## Fix

An update leaves out only unchanged values of 2,032 bytes or more. With `binary`, the sender converts the values of built-in types. Options must have Boolean values.

| Difference | Why it may stay |
|---|---|
| `streaming` sends nothing before the commit | PostgreSQL leaves it to the server's memory whether a transaction is streamed |
| `messages` sends none | There is no `pg_logical_emit_message` |
| With `binary`, users' types come as text, as does a long value without memory to convert it | Each value names its form, and PostgreSQL mixes the two as well. Converting those types would need the schemas of the past |
| A long value is left out even if PostgreSQL would have compressed it in place | Its manual leaves open which values move out of line |
| Positions count the feed's bytes | Their values are not defined |
| A table without a key acts as with `REPLICA IDENTITY FULL` | PostgreSQL refuses its updates, so no result differs |

## Tests

The first two tests in `test/operations/test_feed_values.py`.

## Cost

A published payment also stores the profiles of its wallet and its merchant. An update of one row with a profile of 400 bytes takes 446 bytes of the feed instead of 44, so the limit on a backlog covers far less time.
The rate was not measured again.
