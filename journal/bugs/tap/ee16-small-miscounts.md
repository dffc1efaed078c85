# A drop count was repeated, and so was a tiny copy

Collected by a model from the earlier journal and manual. A tap that died before an empty chunk's acknowledgment sent its
count again.

**Cause.** An empty chunk did not change the checksum.

**Fix.** A drop count adds 1 to it. A copy below 4,096 bytes of another host's longer input was sent again, because the cluster had no
checksum before that offset. It now has one of the first packet ([PE3](pe3-po4-incomplete-generations.md)), so such a copy is refused like
any shorter one.

A library's `Tap` takes opaque chunks, so its generations had no such checksum. Both now keep the generation's first 4,096 bytes, and send the
checksum with the chunk that completes the first packet. A flag says that the offsets are unknown: a library's generation may be a header and the
rest of an earlier input, and an ordinary mapping would rule that match out.

**Limit.** A compact tombstone has no room for the checksum. Two inputs of equal head and length have equal checksums by chance.

**Cost.** That chance rises from one to at most three in 2^32. A library's generation takes one more log entry.

**Tests.** `test_accepted_drop_count_is_not_sent_again`, `test_tiny_shorter_copy_from_another_host_is_not_repeated`,
`test_tiny_shorter_copy_of_a_library_stream_is_not_repeated`.
