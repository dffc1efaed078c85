# Inputs that share a prefix repeat it (open)

Collected by a model from the earlier journal and manual. P+A and then P+B deliver P twice.

**Cause.** An input that differs from every generation is sent whole.

**Fix.** None is possible within the other promises. A file's results must equal those of `analyze`, which
`test_different_content_is_a_new_generation` checks for this input. B alone would lack the state of the flows that start in
P.

**Cost.** None.

**Test.** `test_shared_prefix_is_sent_once` in tests/system/test_known_issues_tap.py (expected to fail).
