# WC2: a drain beside a spare overloaded the third node

**Found by** a model tester. 0.2.0 has it too. It explains the busy replies that rapid SIGTERM restarts of ingress nodes had caused.

**Symptom.** One of three ingress nodes was a spare after a pause or two restarts, and `status` exited 0. Another then got SIGTERM. Its drain took 12 to
17 s or timed out, with stalls of 3 s and busy replies.

**Cause.** The drain ended the spare's wait, but it still had to pass a probe. The only eligible node took all primaries meanwhile, so the probe
needed twice the role's rate against a saturated peer. The draining node counted as healthy until it had exited.

**Fix.** A spare returns without a probe if fewer than two other nodes can take partitions, as it does when the other node fails instead.

**Not changed.** An impaired node, and a spare whose last probe has failed, still need a probe while the draining node runs.

**Cost.** A flapping node can get partitions during a drain. It got them at the drain's end before.

**Tests.** `HolderHealthTest.SpareReturnsWithoutAProbeWhenADrainLeavesOneOtherNode`, and `DrainDoesNotReturnANodeWhoseDiskFails` as its control.
