# A session at a gateway outlived NOLOGIN

## How it showed
A gateway was cut off. Meanwhile the administrator locked a user out, as after a stolen password: NOLOGIN, and then LOGIN with a new password.
The gateway came back, and the old session went on (Z9, N12). A copy of its ticket would have stayed good for ever.

## Cause
A revocation ends the sessions that the primary has. One that only a gateway has is checked when it is resumed, against the role as it is then.
A right that was taken and given back left no trace in the role.

## Fix
A role counts the changes that end its sessions, in `alter_account`, through which all of them go. A ticket has the count, and lapses with it.

Letting a ticket lapse with the password needs no new format. But a new password leaves sessions open (Z9), so the next failover after every rotation would have closed them (N11).

## Tests
`test_a_user_who_was_revoked_meanwhile_is_not_resumed_even_if_it_may_log_in_again`, and `Ticket.ItLapsesWithWhatWouldHaveClosedTheConnectionAndWithNothingElse`.

## Cost
Eight bytes for each role, in a new format of its row. The rows of earlier versions are read with a count of zero.
