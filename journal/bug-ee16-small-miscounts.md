# A drop count was repeated, and so is a tiny copy (partly open)

Collected by a model from the earlier journal and manual. A tap that died before an empty chunk's acknowledgment sent its
count again.

**Cause.** An empty chunk did not change the checksum.

**Fix.** A drop count adds 1 to it. A copy below 4,096 bytes of another host's longer input was sent again, because the cluster had no
checksum before that offset. It now has one of the first packet ([PE3](bug-pe3-po4-incomplete-generations.md)), so such a copy is refused like
any shorter one.

**Open.** A library's `Tap` takes opaque chunks, and a compact tombstone has no room, so those generations have no such checksum. Their
tiny copy cannot be told from a new tiny input, which must be sent. Two inputs of equal head and length have equal checksums by chance.

**Cost.** That chance rises from one to at most three in 2^32.

**Tests.** `test_accepted_drop_count_is_not_sent_again`, `test_tiny_shorter_copy_from_another_host_is_not_repeated`;
`test_tiny_shorter_copy_of_a_library_stream_is_not_repeated` is expected to fail.
