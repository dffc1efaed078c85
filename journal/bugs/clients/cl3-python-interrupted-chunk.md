# CL3: Python confirms a chunk that ingress refused

**Found by.** A model tester.

**Symptom.** After Ctrl-C, the next `send_chunk` returned without storing its chunk.

**Cause.** The interrupted call's reply stayed on the link, and any reply counted as the acknowledgment.

**Fix.** Any exception drops the link. The next call reopens, and continues before or after the interrupted chunk. An
acknowledgment must have the expected sequence.

**Test.** `test_call_after_an_interrupted_one_stores_its_chunk_once`.
