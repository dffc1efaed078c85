# The only tap of a name changed it to `NAME@HOSTNAME`

**Found by** a model tester.

**Symptom.** After an upgrade of the cluster and its directory taps under load, readers of `NAME` got nothing more.

**Cause.** Each new primary reserves an open stream for 4 s for its previous tap, and answered as if that tap were connected.
Two changes of the primary exceeded the 5 s that a tap without a record of the generation waits. No release had this bug.

**Fix.** StreamOpened has the appended field `is_reserved`. A tap changes its name only for a connected tap. A longer timeout
was rejected, because further changes of the primary would exceed it too.

**Cost.** One byte in StreamOpened.

**Test.** `test_only_tap_keeps_its_default_name_while_ingress_restarts`.
