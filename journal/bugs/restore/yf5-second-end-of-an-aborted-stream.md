# YF5: a reader with an aborted stream's end gets the restore's error as a second end (open)

**Found by** a model tester.

**Symptom.** The sinks' snapshot was taken, a stream was aborted, and readers got its end. After a restore with those earlier sinks, they also got the error "the cluster has lost
the stream's later results", although they lacked nothing. That hit all 35 such streams in 6 runs. `stream close` gives no second end.

**Cause, from the code.** An abort gives its last chunk a new origin, so the reader's range of the earlier origin does not reach the stream's end. It is the case
of a changed primary that [XO3](xo3-false-error-after-a-whole-stream.md) left open.

**No fix was tried.**

**Test.** `test_only_a_reader_without_the_end_gets_the_error[abort read]` is expected to fail, and `close read` is its control.
