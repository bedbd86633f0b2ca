# Repeated PASSWORD options tripped the watchdog

## How it showed

Any user could send `CREATE USER x PASSWORD 'a' PASSWORD 'a' ...`, and the worker stood until the process was ended.

## Cause

Each option was hashed while the statement was planned: before rights were checked, and with no preemption point.

## Fix

A repeated option is `42601`, as in PostgreSQL. The one password is hashed when the statement runs, after the rights
have been checked and short work has gone first. A verifier's salt may have 1,024 bytes, since every attempt to log in
holds copies of it.

## Tests

`test_repeated_password_options_do_not_trip_the_watchdog` and `test_a_long_salt_does_not_multiply_in_logins`, in
`test/security/`.

## Cost

A statement that repeats an option, of which the last used to count, is refused.
