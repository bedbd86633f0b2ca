# Reruns of unexplained runs

Two of the [failed runs](verdicts.md#failed-runs) were tried again on 9671624d, once each, side by side on a shared machine. The verdicts do not give their commands, so these have the
same seeds and other schedules. Both were `test/chaos/run random` with `--workloads migrations cargo savings`. Neither lost data or gave a wrong answer.

| Id | Further flags | What was seen |
|---|---|---|
| known-76 | `--seeds 18013 --faults demand_health replace_disks_by_status` | It repeats: once in 366 s, `status` was not Healthy for 120 s |
| known-77 | `--seeds 13012 --seconds 150 --local-cache 2MiB --faults demand_health --patience 60` | It repeats without any fault: one transaction with a rewrite had no answer in 60 s |
| known-78 | The same run | No other statement passed that limit. But the flushers were never paused, and the script of 13403 was not run |

In the first, all nodes were up, and the last `status` named only a session that had blocked another for 2 s, on a row of `migration`. That fits the earlier guess that
this load keeps some session blocked. The answers before the last were not examined, so that is not proven.

The rewrite was not reduced to a cause. It fits [what remains of the slow rounds](bugs/txn-slow-rounds.md#what-remains).

Seed 540817, known-73 to known-75 and known-79 to known-82 were not tried.
