# RD6: a lost or split HTTP head confirms a protocol that body text suggested (open)

**Found by** a model tester, as a regression of RB2.

**Symptom.** The flow is `ftp`, and its later requests have no event.

**Cause.** Any payload of the peer clears `kIsProtocolUnconfirmed`.

**Fix.** None yet. Only a line of that protocol that follows no gap should confirm it.

**Test.** `LateDetection.RequestAfterBodyTextAndASplitHead`, expected to fail.
