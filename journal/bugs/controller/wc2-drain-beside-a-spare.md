# WC2: a drain beside a spare overloads the third node

**Found by** a model tester. 0.2.0 has it too. It explains the busy replies that rapid SIGTERM restarts of ingress nodes had caused.

**Symptom.** One of three ingress nodes was a spare after a pause or two restarts, and `status` exited 0. Another then got SIGTERM. Its drain took 12 to
17 s or timed out, with stalls of 3 s and busy replies.

**Cause.** The drain ended the spare's wait, but it still had to pass a probe. The only eligible node took all primaries meanwhile, so the probe
needed twice the role's rate against a saturated peer. The draining node counted as healthy until it had exited.

**Failed attempt.** A spare returned without a probe if fewer than two other nodes could take partitions. That gave primaries to a slow spare,
and was [undone](xc1-drain-to-a-slow-spare.md).

**Open.** Not tried: a lower threshold for the probe during such a drain, and keeping the primaries on the draining node until new backups exist.

**Test.** `HolderHealthKnownIssue.HealthySpareReturnsWhenADrainLeavesOneOtherNode` is expected to fail.
