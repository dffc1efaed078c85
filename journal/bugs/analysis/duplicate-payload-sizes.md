# Duplicates count in `payload_size_0` to `payload_size_7`

**Found by.** A model tester, as a lead.

**Symptom.** A mirror's copies and retransmissions filled the first payload sizes; six public captures have such flows.

**Cause.** The sizes were counted before reassembly.

**Fix.** A TCP segment counts only if it has new bytes.

**Test.** `TcpConnection.DuplicatesAreNoFirstPayloads`.
