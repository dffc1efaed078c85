# Inputs that share a prefix repeat it (open)

Collected by a model from the earlier journal and manual. P+A and then P+B deliver P twice.

**Cause.** An input that differs from every generation is sent whole.

**Proof that the two requirements exclude each other.** A generation's events must equal those that `analyze` gives for its file.
`test_different_content_is_a_new_generation` checks that for two files that differ only in their last packet. `analyze` of P+A has each event that P
completes, and so has `analyze` of P+B. So the two generations have those events twice, whatever the tap sends, and `test_shared_prefix_is_sent_once`
requires them once. A pipe cannot be exempted, because its rerun as a file must be recognized as the same input.

Giving up the first requirement gives wrong answers: B alone lacks the state of the flows that start in P, so their counters, hashes and statuses would be
those of no input. It also needs the length of P, which [no bounded state gives](ee11-ne7-shorter-input.md).

**Cost.** None.

**Test.** `test_shared_prefix_is_sent_once` in tests/system/test_known_issues_tap.py (expected to fail).
