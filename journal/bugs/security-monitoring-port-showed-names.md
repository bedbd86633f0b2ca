# The monitoring port named a blocker's table and application

## How it showed

A review of the defaults found both in `/status` and `/cluster`, and the application in `/metrics`. That port has no login.
A search for the same mistake found that a primary's trouble named a table whose index was unsound, and a user whose row was forged.

## Cause

`spillway status` and strangers got the same answer.

## Fix

Every status that leaves by HTTP passes `for_strangers`. It cuts a trouble at its first quoted name. If anything was left out, `spillway status` asks again over a channel, and so still prints the names.
The metric `blocker_seconds` has lost its label `application`.

## Tests

`test/security/test_monitoring_names.py` and `test/old_data/released_pages/test_released_pages.py`. `test/operations/test_monitoring.py` had asserted the names on the status page, and asserts their absence.

## Cost

The page and the alert give only the session's number. While a session blocks others, `status` opens one more connection.
