# Ending a dropped user's sessions

**In short.** Dropping a user, or changing its rights, closes its connections as the change commits (`7a5fdab`).

## Problem

At first `DROP USER` only kept the user from logging in again. An open session went on reading and writing for as long
as it liked, which is no answer to a stolen password. This was found by
[reading the code as an attacker would](operations.md).

## Options

Only the last was built; the others were reasoned about.

| Option | Against it |
|---|---|
| Read the account in every transaction | A lookup of one hot key in every payment |
| Compare a version of all accounts, and read again when it has risen | An idle session keeps its locks, and a long `COPY` runs to its end |
| **Tell the sessions**, when the change commits | They get no message, only a closed connection |

A session starts to listen for that news before its account is read, so a login cannot slip between. Closing the socket
is not enough, since one message may hold thousands of statements; a flag stops those. A new password ends nothing: a
pool that still had the old one could not come back.
