# AL10: a request without a credential takes unbounded memory

**Found by.** A model tester.

**Symptom.** A chunked body of 600 MiB took 1,070 MiB.

**Cause.** cpp-httplib 0.11 limits neither a chunked body nor the number of header fields, and reads both before a handler
runs.

**Fix.** The server uses Boost.Beast, which reads the head separately and with a limit. A pre-routing handler of cpp-httplib
was rejected, because it fixes neither the head nor AL11.

**Test.** `test_request_is_authorized_and_limited_before_its_body_is_read`.
