# AL8: one tenant's idle connections make the ingress logs fail

**Found by.** A model tester.

**Symptom.** With 1,100 links and a limit of 1,024 descriptors, every log write failed with "Too many open files".

**Cause.** Nodes accepted connections until no descriptor was left.

**Fix.** The kernel assigns the lowest free descriptor, so a new connection's number tells how many are in use, over all shards
and without shared state. Clients are refused in the last quarter, at most 2,048, and a tenant earlier by a sixteenth of its own
connections. In the last half of that reserve, each connection without a Hello displaces an older one.

**Cost.** A node with a low limit serves fewer clients: about 700 of one tenant with 1,024.

**Test.** `test_idle_links_of_one_tenant_are_refused_before_descriptors_run_out`.
