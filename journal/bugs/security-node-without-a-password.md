# A database node without a password let everybody in

## How it showed
Without `password-file`, any password logged in as any user on loopback, even with `secret-file`. A proxy on that machine would have passed this on to the network.
A space at the end of the password file silently became part of the password.

## Fix
The node exits with 2 unless it has `--no-password`. If it has both flags, the password counts. A line that begins or ends with white space is refused.
To strip it would have changed, without a word, a password that clients already send with that space.

## Tests
`test/security/test_safe_defaults.py`.
