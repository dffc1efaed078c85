# RZ5b: a keep-alive gave a gap of one byte

**Found by** a model tester.

**Symptom.** A direction whose first captured packet was a keep-alive, and whose next one was its FIN, had `gap_bytes` 1.

**Cause.** A keep-alive is one byte early, and only a segment with data corrected the direction's start. Since AN20, a hole
before a FIN is a gap. The test showed two more forms: a keep-alive with Ethernet padding gave a gap before the first data, and
the zero byte of a keep-alive was payload.

**Fix.** Before a direction's first data, any segment that is one byte ahead moves the start, unless a FIN explains that byte. A
segment that may be a keep-alive does not move it back, and zero bytes without PSH are no data there. QA5 corrected
the first version.

**Cost.** If a capture starts with a segment of up to 6 zero bytes without PSH that are real data, the payload starts after them.

**Test.** `TcpConnection.KeepAlivesAtTheStartOfACaptureAreNoPayloadOrGap`.
