# A flood of the monitoring port kept the administrator from giving orders

## How it showed

After 3,000 requests from a stranger, `switchover` said that there was no primary. And `status` said "Not serving", also
if the flood was at the ports of the keepers.

## Cause

Commands found the primary only through that port, within one second.

## Fix

If no node says there that it leads, a command sends its request over the control channel to each database node that did
not answer. A standby refuses it and does nothing.

At first a command that had found the primary in that way waited for ever if it then froze. It now watches the node as it
does any primary, and gives it up only if its control channel is silent too. So a flood does not end a long `verify` either.

Every node now also tells its status over a channel. A survey asks there once HTTP has failed, or has had a quarter of the time,
and takes the first answer. That covers `status`, `up`, and the page `/cluster` of a node that is not flooded itself.

## Tests

`test/security/test_monitoring_flood.py`.

## Cost

While there is no primary, a command takes up to 2 s longer to say so for each database node that is frozen. It takes 2 s
longer to give up a primary that has frozen.

Channels have three new services. A node of an earlier version refuses them, and is judged by its monitoring port alone. A node
whose monitoring port does not answer is no longer shown as down for that reason.
