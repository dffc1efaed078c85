# Quarantining a file's first chunk lost the rest of the file

**Found by:** A model tester.

**Symptom:** A poison packet in chunk 0 left the 906 queries of the other chunks without events.

**Cause:** No stage got the bytes of a quarantined chunk, so `reassembly` never saw the file header.

**Fix:** `reassembly` gets those bytes, and takes only file headers, interfaces, record boundaries and times from them.
If a plugin precedes it, the bytes of the stream's first chunk pass that plugin by. Later ones do not, because the
plugin may change the bytes, and wrong ones would cost a valid header.

**Cost:** A quarantined chunk is sent once more.

**Test:** `Quarantine.FileHeaderOfAQuarantinedChunkAppliesToLaterChunks`;
`test_failure_costs_no_packet_of_a_later_chunk` and `test_file_header_passes_a_failing_stage_before_reassembly`.
