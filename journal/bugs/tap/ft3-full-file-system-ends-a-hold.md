# FT3: a full file system ended the hold of a later replay

**Found by** a model tester.

**Symptom.** After the spool's file system had been full for over 2 s, a later replay was spooled in the middle of an earlier one, which split flows. The tap gave its notice about packet times.

**Cause.** The wait for the spool's limit was excluded from a connection's idle time and rate, but the wait for the file system, which is within a write, was not.

**Fix.** `SpoolWriter` measures both waits, and `StreamSet` excludes their sum. A write that is merely slow still counts, as a slow sender does.

**Test.** `test_full_file_system_does_not_end_the_hold_of_a_later_replay` fails without the fix.
