# Readers were not told of a stream that ingress had lost

**Found by:** A model tester.

**Symptom:** After `cluster recover`, a stream's results just stopped, and `--wait-streams` never returned.

**Cause:** Ingress calls an unknown stream finished, and the sink forgot it without an end.

**Fix:** While an ingress partition has a history, its sink asks about streams that have neither a route nor an end. One
that ingress does not know gets a last result with an `error` event. No node knows a stream that had never reached the
sink, so the sink also logs each ingress recovery, and every reader gets the recovery notice at that index.

**Cost:** One query per recovered partition with such streams, every few seconds.

**Test:** `test_stream_that_ingress_has_lost_ends_with_an_error_and_keeps_its_generation`;
`MissingResultsTest.EachReaderIsToldOfAnIngressRecoveryOnce`.
