# Former keepers elected a primary although etcd knew better

## How it showed
Found by an independent review of the design. Keepers 1, 2 and 3 had become 1, 4 and 5 while 3 was down. 1 and 2 came back on old copies, 3 on its own disk, and 4 and 5 were silent.
They elected a primary without an acknowledged row, although etcd and that very database node knew of the replacements.

## Cause
The candidate read etcd only when that could permit an election. What it remembered itself merely took a retired keeper for a restarted one.

## Fix
EL9: [whoever knows better forbids](../records-only-forbid.md), be it etcd, the candidate or another database node. The same mistake was in a writer that had been cut off, and admitted old copies of its keepers. It looks at etcd first (CT7).

## Tests
`test_former_keepers_that_all_have_their_own_ids_elect_nobody` in `test/security/test_known_keepers.py`, `ElectionAmongFormerKeepers`, `Identity.AWriterThatWasCutOff*`, and "no record forbids an election" in `test/test_log_model.py`. The log's simulation brings such keepers back too.

## Cost, and what remains
Putting back a copy from before a replacement needs `--trust-disk` on every keeper. If nobody who knows better answers, [the case is that of a power cut](../records-only-forbid.md#what-no-protocol-can-tell), and its test is expected to fail.
