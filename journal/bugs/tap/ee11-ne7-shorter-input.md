# A shorter input with new packets is not sent (partly open)

Collected by a model from the earlier journal and manual. It was refused, a pipe's spool was deleted, and a directory's rerun
exited 0.

**Cause.** The cluster has no checksum at the shorter input's end.

**Fix.** The refusal keeps the spool as a capture file, and a directory's reruns fail while that exists. The input is still
not sent. Sending it anyway repeated packets before (tap-input-ledger.md). A
pipe's start beyond the spool size is still discarded, and reported.

**Proof that a fix needs state that grows with the packets.** Let packet i of a generation be one of two known packets, by a bit b(i), for n packets. An input
of its first k packets and one more is either a shorter copy, which must not be sent, or has a new packet, which must be. A correct tap therefore tells
whether that packet is the generation's next. Asking for k = 1, 2, ... in turn, each time from the same saved state, reads all the bits but the last few. So that
state distinguishes about 2^n generations, and has about n bits; a small error probability changes only the factor. The results cannot serve, because consumers
release them and most packets have no event. A generation has no limit on n, while a tombstone must stay for its lifetime in a log of fixed size. Any bounded
state thus leaves inputs that it cannot decide. For those the tap takes the only course that neither repeats nor loses: it refuses, and keeps the input.

**Cost.** A copy of the spool, until the user deletes it.

**Test.** `test_uncompared_spool_of_a_killed_tap_is_kept`, `test_restored_backlog_is_kept_instead_of_repeated` in
tests/system/test_tap_identity.py; `test_shorter_input_with_new_packets_is_sent` in tests/system/test_known_issues_tap.py
(expected to fail).
