# AN20: incomplete data looks complete, and entropy depends on segmentation

**Found by.** A model tester.

**Symptom.** (a) In a one-way capture, bytes lost before a FIN were no gap. (b) A gzip file that was cut between records had
no `error` event. (c) Entropy covered only the first segment.

**Cause.** (a) Only acknowledgments gave a direction's end. (b) The tap kept the decompression error to itself. (c) Nothing
kept the first bytes.

**Fix.** (a) The sender's own position counts too; see AN2. (b) The last chunk has `is_input_damaged`, from files and pipes.
It is the value 2 of the `is_last` byte, so logs keep their format. Appending a marker to the stream was rejected, because it
would change the offsets and checksums that a rerun compares. (c) A direction keeps its payload until it has 256 bytes. Below
64 bytes, its hash's partial block already has them.

**Cost.** A flow with 64 to 255 bytes in a direction takes up to 766 bytes more of `max_state_bytes`. Such a flow in a
snapshot of an earlier release keeps its old entropy.

**Test.** `TcpConnection.HoleAtTheEndOfAOneWayCaptureIsAGap`,
`test_compressed_input_that_is_cut_between_records_has_an_error_event`, `Flow.EntropyDoesNotDependOnSegmentation`.
