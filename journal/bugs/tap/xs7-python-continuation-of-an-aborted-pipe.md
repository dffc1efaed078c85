# XS7: reruns exited 11 after Python and then `send` had continued an aborted pipe

**Found by** a model tester.

**Symptom.** Every packet was delivered once, but each rerun said that generation 0 lacked a part.

**Cause.** The last generation matched the fragment's end before the earlier ones were compared. Python's continuation of a shorter match was then not looked for, so its bytes seemed lost.

**Fix.** The candidates within a fragment are compared before its end.

**Test.** `test_python_continuation_of_an_aborted_pipe_is_no_loss`.
