# Quarantining a file's first chunk lost the rest of the file

**Found by:** A model tester.

**Symptom:** A poison packet in chunk 0 left the 906 queries of the other chunks without events.

**Cause:** No stage got the bytes of a quarantined chunk, so `reassembly` never saw the file header.

**Fix:** `reassembly` gets those bytes, and takes only file headers, interfaces, record boundaries and times from them.
If a plugin precedes it, the bytes pass that plugin by. At first only those of the stream's first chunk did, because a
plugin may change the bytes, and wrong ones would cost a valid header. But `reassembly` can tell: it now takes them if it has no header
yet, or if it has had exactly as many bytes as the tap has sent. A plugin that changes the size parses the capture, and has missed
that header itself, so no header for its output exists.

**Cost:** A quarantined chunk is sent once more.

**Test:** `Quarantine.FileHeaderOfAQuarantinedChunkAppliesToLaterChunks`;
`FileHeaderThatPassesAStageWhichChangesSizesHasNoEffect`; `test_failure_costs_no_packet_of_a_later_chunk` and the two tests of a
failing stage before `reassembly` in `test_quarantine.py`.
