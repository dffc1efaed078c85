# A shorter input with new packets is not sent (partly open)

Collected by a model from the earlier journal and manual. It was refused, a pipe's spool was deleted, and a directory's rerun
exited 0.

**Cause.** The cluster has no checksum at the shorter input's end.

**Fix.** The refusal keeps the spool as a capture file, and a directory's reruns fail while that exists. The input is still
not sent. Bounded checkpoints cannot fix that: for any set of them, an input that ends between two equals the generation as
far as they tell. Sending it anyway repeated packets before (tap-input-ledger.md). Only a checksum per packet decides it: an
input that has the first k packets and one more asks whether that equals packet k + 1, for any k, so the state must grow with the packets. A
pipe's start beyond the spool size is still discarded, and reported.

**Cost.** A copy of the spool, until the user deletes it.

**Test.** `test_uncompared_spool_of_a_killed_tap_is_kept`, `test_restored_backlog_is_kept_instead_of_repeated` in
tests/system/test_tap_identity.py; `test_shorter_input_with_new_packets_is_sent` in tests/system/test_known_issues_tap.py
(expected to fail).
