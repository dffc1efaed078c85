# CL12: Python cannot read many distant shards

**Found by.** A model tester.

**Symptom.** The first link timed out before the last had opened.

**Cause.** It connected serially, and one failure dropped all links.

**Fix.** Threads connect while the open links are served without blocking. A failure affects one link.

**Test.** `test_reader_needs_neither_low_descriptors_nor_fast_handshakes`.
