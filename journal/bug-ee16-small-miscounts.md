# A drop count was repeated, and so is a tiny copy (partly open)

Collected by a model from the earlier journal and manual. A tap that died before an empty chunk's acknowledgment sent its
count again.

**Cause.** An empty chunk did not change the checksum.

**Fix.** A drop count adds 1 to it. Two parts remain, which need more than the 64 bits that the cluster stores per
generation. A copy below 4,096 bytes of another host's longer input is sent again; refusing it would refuse every small
input. Two inputs of equal head and length have equal checksums by chance.

**Cost.** That chance rises from one to at most three in 2^32.

**Test.** `test_accepted_drop_count_is_not_sent_again` in tests/system/test_tap_identity.py;
`test_tiny_shorter_copy_from_another_host_is_not_repeated` in tests/system/test_known_issues_tap.py (expected to fail).
