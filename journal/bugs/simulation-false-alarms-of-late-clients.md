# Two false alarms of the simulation, and three excuses that were too wide

## A farewell that was read late

Seed 11028017 of 0.5.0 failed L2 in a search of 20,000 seeds. Its primary had lost its pool, and rightly handed over. Three sessions were idle then, and read their `57P01` 3.5 s later, with their next request.
The judge excused errors for one second.

It now excuses that one answer at any time, on a direct connection to the deposed primary. In return, the second no longer excuses any error from another node, for the library's clients or for direct ones, and for SQL clients none but `57P01` and `08007`.
With every run made to lose the primary's pool, 19 of 40 seeds failed before, and none does now. The seed itself passes on the unchanged product, with the same handover.

## A statement that was given up

A migration drops an index in one transaction and makes it in the next. If the client gives up on a frozen primary, its statements may still run, between those two steps of its next migration. That one then rightly gets `42P07`,
as it would from PostgreSQL. With the client made to give up every migration, 14 of 40 seeds failed so, and none does now.

Each statement that was in doubt now excuses one such error, for the object that it makes, and only until that object has been made with success (`SqlClients::remake`).

## The excuses

- A slot that was in doubt excused `42710` until the next success, which would have hidden a slot that cannot be dropped. It now has the rule above.
- A Healthy `status` was excused beside any node that was starting at one look and down at the next. Now the node must have got so far as to answer in between.
