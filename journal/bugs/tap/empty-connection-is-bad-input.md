# An empty connection made `send --listen --follow` exit 65

**Found by** a model, from reading the code, and then reproduced.

**Symptom.** A TCP health check connects and closes. The tap reported "not a pcap or pcapng capture: it has only 0 bytes", and exited 65 at its end. No packet was lost.

**Cause.** Each connection was judged like a whole input, which must not be empty.

**Fix.** With `--follow`, a connection that closes without a byte is ignored. Without it, the only connection is the input, and an empty one is still an error.

**Open.** A check that ends with a reset is a read error in `StreamSet::read_stream`, and still gives 65. No fix was tried. It must decide whether a reset before the first byte can hide a sender's data.

**Cost.** None.

**Tests.** `test_empty_connection_is_no_bad_input` failed without the fix. `test_connection_without_a_file_header_is_bad_input` is its control. `test_reset_empty_connection_is_no_bad_input` is expected to fail.
