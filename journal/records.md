# Records

A request of prepared statements is decoded once, fetched together with its neighbours, and run on its connection's own session. The answers to neighbours leave together.
