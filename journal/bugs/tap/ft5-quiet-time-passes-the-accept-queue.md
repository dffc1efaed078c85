# FT5: quiet time passed connections that were not yet accepted

**Found by** a model tester. It is a regression of the quiet time after a sender's disconnect, and of that for several connections.

**Symptom.** A live sender made consecutive short connections. After a pause of the tap or a full spool that outlasted the flow timeout, one flow was reported as two, with exit status 0.

**Cause.** The first round after the wait advanced packet time before it accepted the waiting connections.

**Fix.** Quiet time does not advance while the listener has a connection.

**Test.** `test_unaccepted_connections_are_no_quiet_time` fails without the fix.
