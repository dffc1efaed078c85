# The administrator's exporter of 0.1.0 was refused after an upgrade

**Found by** a model tester: it exited with 77, "belongs to an administrator".

**Cause.** It reads with the client file's consumer credential. Nodes recognize that by a fixed identifier, but 0.1.0 wrote a
random one, which no node has recorded.

**Fix.** `up` has the secret, and replaces that credential in the cluster's own client file, unless the new one is revoked.
For a copy of the file, or a cluster without `up`, the refusal says to remove `credentials.consumer`; the admin credential
then takes its place.

**Rejected.** Keeping the old access rule for old consumers, which lets any credential of the tenant delete them.

**Test.** `test_up_gives_the_client_file_of_the_first_release_access_to_its_consumers`.
