# A stranger at the port for nodes blocked `switchover`

## How it showed

Found by the tester of the fix for promises 5. With TLS, 10,000 silent connections a second at the database nodes' ports made 10 of
10 switchovers fail. Under a limit of 1,024 descriptors, a flood of the storage nodes kept the standby from taking over.

## Cause

That fix left a database node 64 places for unfinished handshakes, and each newcomer pushed out the oldest. So an honest handshake
had 6 ms. A connection that had sent nothing was priced as a whole TLS handshake, and commands called only once.

## Fix

Those who have yet to greet wait apart, in cheaper places. That alone would not stop a stranger who greets, so a caller's greeting
now holds a ticket that takes a role's file to make (HS5), and strangers cannot push out one who has shown it (S4). What is left is
the moment between connecting and greeting, which does not grow with the round trip. For that, every caller tries again if the server
hangs up before its verdict. The bounds on memory and descriptors are as before.

Whoever can read the network can replay a ticket. Against such a one, and in a cluster without a secret, only the further tries help.

## Tests

`CrowdedHandshake.*` and `Handshake.ACallerThatIsPushedOutBeforeItsGreetingIsReadTriesAgain`.

## Cost

Half of the greeting's random number became the ticket. The format is the same, and a caller without one is served as before. Each
handshake takes an HMAC at both ends. A peer that accepts and hangs up is called 8 times. There are a third fewer places for those who
have greeted, or half as many where descriptors are the bound.
