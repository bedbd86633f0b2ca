# `status` believed whoever answered at a monitoring port

## How it showed
A small HTTP server at the monitoring port of a dead primary repeated its last answer, and `status` said that the cluster served. That port also had no login.

## Cause
`status` asked over HTTP first, and over a channel only if that failed.

## Fix
With a secret it asks only over channels. The guide lets an operator run `status` with any node's file, so every role may now ask for a status. A memory node's file gets what the monitoring port shows.
The status page makes at most ten surveys a second, since each now costs a handshake with every node.

`--monitor-token-file` gives the port a login. It is optional, because the port shows no rows, names or secrets, and existing scrapers would stop.

## Tests
`test_status_does_not_take_an_answer_over_http_for_a_dead_nodes` and `test_the_monitoring_port_asks_for_its_token`.
