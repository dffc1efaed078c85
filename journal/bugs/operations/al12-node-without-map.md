# AL12: a node without a map accepts revoked credentials

**Found by.** A model tester.

**Symptom.** `GET /status` answered 200.

**Cause.** No map was taken for no revocations.

**Fix.** It answers 503. A controller without a map still accepts an admin credential: no node has told it of revocations
yet, and `status` and `cluster recover` need it in exactly that state.

**Test.** `test_node_without_a_map_accepts_no_credential`.
