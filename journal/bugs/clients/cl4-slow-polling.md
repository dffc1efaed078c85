# CL4: a C++ consumer that polls slowly gets nothing

**Found by.** A model tester.

**Symptom.** With 2 s between calls, no result arrived, and then a timeout.

**Cause.** The links closed between calls, no call lasted long enough to reconnect, and the time between calls counted as a
stall.

**Fix.** A thread runs the loop from 200 ms after a call, and only time within a call counts. Waiting in the call until all
partitions are served was rejected, because it breaks the bound of `max_wait`.

**Test.** `test_cpp_consumer_reconnects_between_calls_and_waits_without_limit`.
