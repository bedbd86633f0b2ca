# Tests could fail by chance, and one red test keeps every fix from landing

## How it showed

Mostly by reading: rows 3 to 13 below are from a list of tests that depend on timing, none of which was seen to fail. One failure was
seen, on 32 cores under a load of 80 to 100: a backup server of `test_nodes_restored_differently.py` never came up.

## Cause

A test slept for a time where it meant a state, or raced with a process that it had just started.

Why that backup server ended is not known, since its output was not kept. It had not made its directory, and before that it only waits
3 s for its address to be free. The search for a reason found two faults of the harness:

- A block of ports counted as free if it was so on 127.0.0.1, although many nodes listen on other addresses. That fits what was seen.
- Four tests rewrite the configuration file while the backup servers are starting. A server that reads it empty starts without its key.

## Fix

No limit, workload or seed was changed.

| Row | Test | What was done |
|---|---|---|
| 3 | `chaos/test_short_form.py` | Nothing. Real interleavings are its purpose, and it judges answers, not speed |
| 4 | Those that assert that no failover happened | Nothing. Freezing all nodes together for 1.2 or 2.5 s caused no failover and no error, in 10 runs of each. After 6 s, commits under way fail. If the primary alone stalls for a second a failover is right, and a test that allowed one would miss a needless one |
| 5 | `replacement_that_is_copying` | The newcomer is started before the order, and the kernel freezes it at its first write of pages. Both tests pass although they are made to sleep for 8 s at that moment |
| 6 | `differential/test_isolation.py` | `blocks_on` waits until `pg_blocking_pids` names a blocker, and then asks for the 0.3 s of silence as before |
| 7 | `test_refill.py` | Nothing. It already waits until what the nodes hold has settled |
| 8 | A switchover to a standby without storage | Nothing. The standby asks the keepers anew, and the refusal was the same at once and 2, 5 and 14 s after the freeze |
| 9 | Damage to the archive | It waits for the folders of all three keepers |
| 10 | The crowd of regular expressions; remote reads in `test_main_job.py` | Nothing. The order and the ratio are what they check. The first has its input ready before the server runs. In three runs at a load of 100, none of the crowd went ahead where 14 may, and remote reads were over 2,000 times those from storage |
| 11 | The memory budget, greedy clients | Nothing. Who is refused is what they check, and there is no state to wait for |
| 12 | Unit tests on real threads | Nothing more. CTest now has a timeout. A build that starves is a bug of the system (txn 9) |
| 13 | `test_packages.py` | Nothing. If the day's lists break it, they break `make demo` too |

| Newer tests | What was done |
|---|---|
| `PortBlock` | It probes each port on all addresses |
| `Machines` | It returns when the backup servers listen |
| Backup tests that slept 2 or 5 s for the archive | They wait until each keeper's metrics say that it has archived up to the primary's position or, in an outage, that it cannot |
| `test_nodes_restored_differently.py` | It gave the stores 5 s to stop. Now it waits until they have, and nothing else passes |
| `test_false_corruption.py` | It gave a restarted keeper 2 s before killing the next. Now it waits for its vote. The other pauses set the order of events, and stay |
| `test_verify_hangs.py` | It looked for the call with `ss`, which took 0.57 s under load, of a check that took 1 s. The primary's count of checked pages was no better, since the verdict could still come before the fault. Now a firewall rule holds the request back until the failover is over. So it needs root, and no data |
| `test_overload_deposes_primary.py` | Nothing: see row 4 |
| `test_commit_starves.py` | Nothing. If its 4 s are too short for the load to build up, it passes |
| A multiple assignment ends within 2 s | Nothing. That is the limit that it checks. Under a load of 100 it took at most 0.48 s, even without a timeout |

One workload was changed later. `LostServer.ADamagedFileIsTakenFromTheOtherCopyAndNamedByTheCheck` slows the backup servers' disks to get many files
of redo. Its log holds a second of writes, so the slowest server lost it and began again until it was lucky. That took 68 to 197 s of the 120 s allowed,
and so any change to the log's timing failed the test about every other time. The disks now recover after 60 s. The limit and the checks are the same.

## Tests

The changed backup tests, `test_false_corruption.py` and `test_verify_hangs.py` were run on 8dac77e in their new form. All 12 cases of a bug
failed, and all 11 controls passed.

## Cost

None known.
