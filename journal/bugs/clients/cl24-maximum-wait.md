# CL24: `read_result(milliseconds::max())` returns at once

**Found by.** A model tester.

**Symptom.** The documented loop ended within 20 ms.

**Cause.** The conversion to nanoseconds overflowed.

**Fix.** An application's durations are clamped to 100 years.

**Test.** `test_cpp_consumer_reconnects_between_calls_and_waits_without_limit`.
