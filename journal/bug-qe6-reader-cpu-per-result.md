# QE6: the libraries' readers take more CPU time per result (a cost, kept)

**Found by** a model tester, as a cost of [RZ1 and RZ2](bug-rz1-rz2-results-after-a-restore.md).

**Symptom.** One run each on a loaded machine, in microseconds per small result, before and after that fix:

| Open streams per partition | Python | C++ |
| --- | --- | --- |
| 8 | 23, 114 | 1, 10 |
| 64 | 36, 385 | 3, 30 |

**Cause.** Each result rewrites all stream positions of its partition in the caller's cursors.

**Fix.** None. Only the changed position needs rewriting, but the checksum covers all of them.
