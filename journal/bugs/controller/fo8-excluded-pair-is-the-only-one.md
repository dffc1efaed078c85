# FO8: a repaired pair stays excluded although it is the only one

**Found by** a model tester.

**Symptom.** The path between two of three ingress or sink nodes was cut and repaired twice. 2 s later `status` exited 0, and the third node was killed. No stream got a result for 18 s, and
after three outages for 38 s. That breaks P3, and repeated in 5 of 5 runs. Without the outages, results resumed within 1.3 s. 0.2.0 was not run.

**Cause.** `PairHealth::finish_examination` marks the pair `kStalled`, with an exclusion that doubles up to `max_holder_exclusion`, 160 s. `review_pairs` does not probe it earlier, whatever else has failed,
and `Layout::choose_backup` never uses such a pair. `HolderHealth::review_probes` ends a node's wait when it is needed; pairs lack that.

**Fix.** A pair's exclusion ends when its two nodes are the only eligible ones of their role. It is then probed at once, and every 5 s.

**Test.** `FailureAfterTwoOutagesOfAPathKeepsTheStallLimit` fails without the fix for both roles, with a stall of 16 s. Its control is `FailureWithoutAnOutageKeepsTheStallLimit`.
Each outage lasts 2 s beyond its detection: with a repair directly after it, 5 of 20 simulations had no long stall.
