# UT10: a growing capture with payloads of zeros was read again at every write

**Found by** a model tester, as a cost of the fix of [RD2](rd2-stepwise-preallocation.md).

**Symptom.** Five writes to a file of 512 MB read 10 GB, and each packet waited 1 s. No packet was wrong.

**Cause.** An incomplete packet's final zeros may be a preallocation, so the reader was replaced, and the new one started at the file's start.

**Fix.** The reader stays if those zeros are still there once a later byte is written. A writer writes in order, so they are then final.

**Limit.** A growth that adds only zeros proves nothing, and still replaces the reader.

**Tests.** `test_growing_file_of_zero_payloads_is_read_once`, `PcapFileTest.IncompletePayloadOfZerosIsKeptOnlyIfItIsFinal`.
