# QE6: the libraries' readers took 5 to 10 times the CPU time per result

**Found by** a model tester, as a cost of [RZ1 and RZ2](../restore/rz1-rz2-results-after-a-restore.md).

**Cause.** Each result rewrote all stream positions of its partition in the caller's cursors.

**Fix.** C++ encodes the changed partitions in `get_cursors`. Python encodes nothing without `cursors`. With them it cannot wait, because the caller reads the dictionary at
any time, so it keeps each position's encoding and offset, and stores only the blocks that differ.

Microseconds per small result, from one run each on a loaded machine. Python has `cursors`, and C++ asks for them at the end.

| Open streams per partition | Python: 0.2.0, before, after | C++: 0.2.0, before, after |
| --- | --- | --- |
| 8 | 12, 82, 33 | 1, 5, 1 |
| 64 | 19, 191, 58 | 3, 13, 2 |

**Test.** `test_restarted_reader_recognizes_exactly_the_earlier_results` checks the partial updates. No test measures the time.

**Regression (UE1).** A model tester kept the reference of `get_cursors`. Its indexes advanced and its positions did not, so a restore skipped results. The map now stays current from the first call on. So
only a C++ reader that has not asked for its cursors has the lower cost. `cursor_client` keeps the reference in the tests of restores.
