# PE2: Python repeated what an interrupted `send` had delivered

**Found by** a model tester: 1,800 events of 1,000 packets.

**Cause.** `send` adds 1 to the checksum for a record that a signal has cut, and the libraries compared only for equality.

**Fix.** Both accept that checksum. Python sends the rest to the next generation, because no rerun could compare a checksum that continues from it.

**Test.** `test_python_continues_a_generation_that_ends_in_a_drop`.

**QT2,** found by a model tester, has the same remedy. A generation that `send` continues has its input's checksum, with a whole head. If it had under 4,096
bytes, Python extended that head, as ingress requires, and every rerun then repeated the generation. `test_python_continues_a_short_generation_of_send` shows it.
