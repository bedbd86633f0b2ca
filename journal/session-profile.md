# A session's state as one value

## The problem

When the log cannot confirm a reply, the reply is dropped, and the session must forget what its client never heard of.
Five owners each kept a record for that: the settings, the advisory locks, SQL's PREPARE, the protocol's statements and
`currval`. Each knew only two moments, the present and the last reply. A connection that runs on while earlier replies wait for the
log needs one for every unanswered request, and a gateway needs a state that it can carry to another primary.

## What was chosen

`SessionProfile` is immutable and holds only values: the committed settings, the definitions of both kinds of prepared statement,
and the counts of session locks. The state as of any request is one pointer. A refusal adopts the profile that the client has heard of.
Plans and typed settings are caches. A statement that comes back is prepared again when it is next used, and fails with `0A000` if its columns
have changed. A session that is resumed elsewhere can take the same path.

Two things are not simply taken back. A lock that was released stays released, since another session may have it by now. And drivers disagree
about a Parse or a Close whose reply was dropped, so `Prepared` keeps one list of the names that those have touched.

In the same step, the twelve parts of a transaction got the same three methods, and are listed once instead of in five places. `Session` and
`Connection` now know their client only as a `Peer` and a `Transport`.

## The options

These were reasoned about, and not measured.

| Option | Why not |
|---|---|
| Close the connection if a dropped request changed anything but settings and statements | A refused `pg_advisory_lock` or PREPARE leaves the connection usable, and pools rely on that |
| Copy a whole map at each change | A session may have 10,000 statements and as many locks, so making them would take 50 million copies. `PersistentMap` copies one path |
| Keep the plan in the profile | It would pin the schema of its Parse for as long as the statement lives, and means nothing on another node |
| Keep `currval` in the profile | Each INSERT into a serial column would make a new profile, and no two sessions would share one. A refusal leaves `currval` undefined, which needs no record |
| Virtual methods for the parts of a transaction | A payment ends every part and uses almost none. With a list of types, most of those calls are one inlined comparison |
| Move `SessionState` and `TransactionBlock` to `sql/state` too | They own cursors, portals and queued checks, which are running plans, and those call back into them. The folders would include each other |

## What it costs

A payment compares two pointers when it is answered. A named Parse makes a profile and a path of the map. The definition of a short statement lies beside its
plan, so that all sessions share it. A statement that comes back after a refused DEALLOCATE reads the labels of enums afresh.
