# AL11: silent connections block the admin server

**Found by.** A model tester.

**Symptom.** 20 of them made `/healthz` time out.

**Cause.** Each held one of four threads.

**Fix.** Sockets are asynchronous, with a deadline for the head. Above 128 connections, the oldest that is not an
administrator's is closed.

**Test.** `test_silent_connections_delay_no_request`.
