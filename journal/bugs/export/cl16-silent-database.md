# CL16: `export` hangs on a silent database host

**Found by.** A model tester.

**Symptom.** No exit and no message.

**Cause.** The connection had the kernel's timeouts of 15 minutes or two hours.

**Fix.** Keepalives and a `tcp_user_timeout` of 60 s are defaults, which the URI can override.

**Test.** `test_exporter_probes_an_idle_database_connection`.
