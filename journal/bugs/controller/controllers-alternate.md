# Three controllers that had lost only each other took the lead in turn

**Found by** a model tester, as a lead: "controllers trade the lead for a while after a network cut heals".

**Symptom.** With the links between three controllers cut, and etcd reachable, there were 5 to 26 terms in cuts of 5 or 20 s, up to 8 per second. Each new term fails the pending admin requests.
After a cut of the link emulator had ended, there were at most 3 more terms, all in the first second. A cut of the leader alone, or into three zones, cost one term. Cuts in the kernel, whose connections
return more slowly, were not run.

**Cause.** A standby preempts a failed leader once, but remembered only the last one. That stops two controllers. Among three, each finds the other of the two in the lead.

**Fix.** It remembers every leader that it has preempted, until it hears that one again or is cut off itself. Two reruns had 6 terms, which is the bound for three.

**Cost.** If the remaining leader then fails, its successor waits 2 s for the lease, as it already did with two controllers.

**Test.** `test_controllers_that_hear_only_the_other_nodes_keep_one_leader` failed in 3 of 3 runs without the fix.
