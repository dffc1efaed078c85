# ZT3: a crash within a capture's rest repeats it if the writer had passed the last read end

**Found by** a model tester. **Open**; no fix was tried. Version 0.2.0 has it too. [YF4](yf4-writer-passes-the-read-end-after-a-crash.md) fixed only the case in which that end remains when the tap starts.

**Symptom.** A run has read 10 packets. The capture grows to 2,000, and the next one overwrites 13 in place. The tap is killed while it sends the file, and the writer adds 3 packets.
The next run repeats 258 packets and counts 1,727 as dropped, although they are delivered. Its exit status can be 0.

**Cause, from reading.** Without an old end, the file is sent whole, as one capture that ends in earlier packets. `is_continued_in_place` needs that capture's tail, which `record_end` stores only at the file's end. After the crash the changed file is new content.
A fix must store a tail for a file that is sent in part, which every later comparison would then have to tell from a real end.

A later tester (ZZ4) saw the same without a kill, with one packet read and a new capture under 4,096 bytes that grew while the rest was sent. That form has no test of its own.

**Tests.** `test_kill_within_a_rest_whose_read_end_is_overwritten` is expected to fail. Its control is `test_kill_within_a_rest_whose_read_end_remains`.
