# The sink was ahead of a stream that was already truncated

**Found by:** The simulator, seed 25092301.

**Symptom:** An assertion failed after a recovery, and was relaxed without a cause.

**Cause:** Traced at `ab4c5db`: the recovery lost the sink's entry of stream 14, but not its results 0 and 1. The
primary ignored them, and told ingress position 0. The route wrote a new stream entry, with which the next primary
loaded the two results and reported position 2.

**Fix:** A stream entry has the index at which the sink created it, and earlier results never count. The relaxed check
stays, for the entries of earlier releases.

**Cost:** Such results are computed again, or lost with the recovery.

**Test:** `ResultsWhoseStreamEntryWasLostDoNotReturnWithTheNextPrimary`.
