# FT4: a failed export to a directory says only "an earlier batch has failed"

**Found by.** A model tester.

**Symptom.** With 8 jobs and a failing commit, `export` exited 1 without the cause in 13 of 20 runs.

**Cause.** The other jobs' commits threw a generic error, and the exporter reports whichever exception it catches first.

**Fix.** The target keeps the first commit's exception, and later commits throw that one. It costs nothing.

**Test.** `DirectoryTargetTest.EveryCommitAfterAFailureReportsItsCause` fails without the fix.
