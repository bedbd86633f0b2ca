# The threads behind the log

## Seeing the problem

A million transactions a second write over 200 MB of log a second. No rig of ours has the clients or the primary for that, so
nothing showed what would break behind such a primary. `bench/pump/run` does. Its pump is a task in a real primary, which writes the
redo of payments without SQL: two updates with their proofs, an insert, and now and then as much as a split. All other nodes
are the real ones, with encrypted links, and they check and apply that redo.

The pump overwrites pages, so it must not be in the program that we ship. A first sketch was switched on there by a variable
of the environment. Now `build/pump` is a program of its own, which differs from `spillway` only in how it starts a database node.

The pump sends no fetches, and its pages fit into memory. So a system of full size will cost more than it shows.
