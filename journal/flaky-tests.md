# Finding flaky system tests

## The problem

CI failed once in `test_node_stops_if_its_map_has_retired_its_secret`: two expiry times that should be equal differed by one second. The suite has
900 tests, so even one failure in 10,000 runs of a test fails every eleventh CI run. Repeating the suite on an idle machine finds none of those.

## That failure

- **First guess: clock rounding in the test.** Wrong. One request sets both times from one reading of the clock.
- **Second guess: the leader's reply timeout of 2.5 s made the client repeat the request.** The repeat is right, but it would give a difference of 2 s or more.
- **What fits:** a write to etcd that takes over 0.7 s ends the leader's term, and the client repeats the edit within a second. The second request took the path of
  `secret expire`, which extends the newest retired secret. CI's logs were not kept, so the slow write is inferred; 240 undisturbed rotations had no repeat.

The product was wrong. Now only `secret expire` extends a time, and `SecretEditsTest` repeats a rotation with explicit clock values.

## Amplifying the disturbance

| Method | Runs of tests | Failures |
| --- | --- | --- |
| The tests that are new in 0.4.0, eight times, at a load average of 80 to 270 on 32 cores | 712 | 0 |
| The whole suite, at a load average of 75 to 260 | 899 | 4 |
| The whole suite, on a disk that stalls for 1.3 s about every 8 s, at 100 to 880 | 902 | 8 |

The stalling disk is ext4 on a loop device, whose backing file is in a second loop file system. `fsfreeze` of the outer one delays the inner one's writes and flushes,
as a busy disk does. It ends terms, which CPU load rarely does.

| Test | Cause | Outcome |
| --- | --- | --- |
| `test_one_node_per_role_and_the_leader_fail_with_their_disks` | It required `status` to exit with 10 as soon as one stream had passed. That stream needs only two of 8,192 partitions. | The test waits for that status. |
| The same, and `test_node_run_joins_and_a_duplicate_name_does_not` | A new term forgets which shards were moving. A sink then stayed at 962 of its 1,365 primaries, because the decay of its accumulated excess tolerated a deficit of 34%. | **Product:** the [decay](sudden-elephants.md) now tolerates 18%. The tests expect that share, 1,100, instead of 1,200, which nothing had guaranteed. |
| `test_drain_that_leaves_copies_fails`, in both whole runs | First blamed on CPU starvation, wrongly. After one file of 2 MB, the role's load counted as falling for up to 90 s, which stops the balancer. A node that restarted between two rounds did not count as new either. | **Product:** a negligible load never counts as falling. |
| `test_promises_hold_under_fault`, five times | Only the throughput criterion failed, in runs that the runner had declared invalid, at load averages above 200. | Unchanged. |
| `test_rolling_restart_causes_no_busy_reply` | The stalls caused busy replies, as they should. | Unchanged. |
| `test_open_connection_does_not_block_a_later_upload[slow]` | Probably each stall restarted the tap's wait of 30 s for the earlier connection. The test outlasts three. | Unchanged. |

## What remains

A repeated `consumer delete` or `node remove` exits with 65 and says that an attempt may have taken effect. Calling that a success would be wrong, because the refusal does not
wait until the first attempt is stored. No test met this case.

Linux shares a busy CPU between sessions first. Each node of `up` has its own, so a node that a test started in pytest's session got far less. It now gets its own too.

## A reused process identifier

`test_failing_snapshot_or_destructor_costs_no_result` once counted two ended nodes, and a moment later one. The tests asked only whether a node's pid existed, and a machine with 32,768 identifiers reuses
them during a run, also for threads. That cause is inferred: both nodes had logged their end. The tests now also compare the start time in `cluster.json`, as `up` and `down` do.
