# One quarantined chunk stopped its stream beside a stalled one

**Found by** the simulator, seed 2817 at `b759b4a`, and traced there.

**Symptom.** A healthy stream got busy replies for good, with the log at 36% of its capacity.

**Cause.** Another stream of its tenant could not write snapshots, and had used the tenant's share of [blocked bytes](../ingress/sp5-sp10-al7-ec17-blocked-log-space.md).
From then on, each stream with any blocked byte was refused, also one whose only such bytes were an old quarantined chunk. The reply blamed the quarantine.

**Fix.** Such a stream is refused only if the tenant's quarantined bytes alone exceed what remains of the limit. The sum of all blocked bytes keeps its bound.

**Test.** `BlockedSpaceTest.StreamWithOneQuarantinedChunkContinuesBesideAStalledOneOfItsTenant`.
