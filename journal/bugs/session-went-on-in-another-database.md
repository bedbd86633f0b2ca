# A session whose gateway was cut off could go on in a new database of the same name

## How it showed

By reading. `DROP DATABASE ... FORCE` ends the sessions that it sees, and records [their stops](terminated-session-resumed.md). It does not see one whose gateway is away.

## Cause

A ticket named its database only by name.

## Fix

It names the id too, and a resumed session ends with `57P01` if that differs. Recording a stop, as `pg_terminate_backend` does, was impossible: nobody knows the ids of those sessions. The id also covers a rename and an alias.

## Tests

`Continuation.ASessionThatIsAwayNeverGoesOnInAnotherDatabaseOfTheSameName`.

## Cost

Eight bytes in each ticket.
