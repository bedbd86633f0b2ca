# Six finds in the elections after outages

An independent test of [the rule that records only forbid](../records-only-forbid.md) found no loss within A1, and these six cases.
`test/log/test_elections_after_outages.py` shows each. Those that are open have a `known_bug` mark there, and each fix has a file of its own.

| Case | Class | In 0.3.0 | Cause |
|---|---|---|---|
| After the word for two old disks, an empty third directory overrules a proof of age | Loss, outside A1 | Loses too | An `incomplete` keeper counts as vouched for |
| A power cut with both copies in one `log/control` damaged needs the operator | Outage | Heals | The keeper's id is only in that file |
| Copies of all keepers from before the first primary serve an empty database. If only two go back, `status` says to empty the third | Loss, outside A1 | Loses too | At epoch 0 no record forbids, since a second `--create` or restore looks the same |
| A running primary never makes way for a copy that is vouched for | Outage, and reads of what was given up | Has it too | `has_lost_log_before` ignores keepers that vote, and a trusted one does |
| A power cut after a second restore needs the operator | Outage | Heals | At epoch 0 a candidate asks nobody, so it does not get above the remembered epochs (RL3) |
| Old copies that have met the running primary are elected | Loss, outside A1 | Loses too | They adopt its epoch without its log, and a higher epoch voids what is remembered |

## The tester's verdict on the simulated operators

By reading. None of them has been narrowed yet.

| Operator | Verdict |
|---|---|
| `World::give_operators_word_if_needed` | Wider than the accepted cost. It does not ask why the log waits, and `may_lack_its_seat` stays true until admission, so it could hide a wrong wait |
| `test/chaos/rig.py` | Slightly wider. It believes `status`, and does not check that most keepers have restarted |
| `Truth::lacks_its_seat` | Slightly wider. It goes by `is_faulty`, not by a wipe, and by the product's own memory. So it excuses the damaged control file |
| `Scenario::give_operators_word_if_needed` | Within the cost, but for the damaged control file |
| `test_cold_copy_beside_a_primary.py` | It starts the keepers plainly first, so the primary has stepped down before the word is given |
| `spec/former_keepers.pml` | It has no epochs or durable points, so RL3 is not modelled |
