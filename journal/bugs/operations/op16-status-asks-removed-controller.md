# `status` asked a removed controller's address

**Found by** a model tester: after a controller was removed and had rejoined at another address, `status` stayed degraded.

**Cause.** It matched the removed entry with the new process by name.

**Fix.** It asks only running entries.

**Cost.** None.

**Tests.** `test_status_ignores_the_address_of_a_removed_controller`.

The case then still failed in some runs, because `status` reported a standby that had just started as missing the nodes'
heartbeats. That report now waits for one failure timeout. Test: `StatusGivesNodesTimeToReachARestartedStandby`.
