# FO5: running clients ignore a renewed authority (open)

**Found by** a model tester.

**Symptom.** `send -` and `export` ran while `cluster certify` renewed the authority, and their `ca_file` had the new copy in time. At their first reconnection after the old copy's expiry, both waited
for good with "certificate has expired", and `status` exited 0. That repeated in 2 of 2 runs. Clients that started after the renewal reconnected. 0.2.0 has no renewal.

**Cause.** `TlsNetwork` loads `ca_file` once per `ClusterConnection`. `SendJob::run` makes a new connection only after a refused credential or a new lineage.

**No fix was tried.** A plausible one: load the file again after a failed verification. Nodes use the same class, and a file that is being replaced must not end a process, so that was too risky
directly before the release. The manual now asks for a restart, which is no fix.

**Test.** `test_waiting_tap_uses_a_renewed_authority` is expected to fail. Its tap starts with a copy that has already expired, so the test needs no clock. Its control restarts the tap. It does not cover `export`.
