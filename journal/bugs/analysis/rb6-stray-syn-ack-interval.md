# RB6: a stray SYN-ACK gave an interval of 0

**Found by** a model tester in a public capture, as a regression of RZ5c. No release had this bug.

**Cause.** The peer's packets no longer refuted a waiting SYN at once, so it was counted after them, with a negative interval.

**Fix.** A SYN-ACK that answers the flow's own SYN starts no other connection, and is refuted at once as before. Any other segment that is counted
late adds no interval, so the one that it would have split stays whole.

**Test.** `TcpConnection.StraySynBeforeThePeersSegmentsGivesNoIntervalOfZero`.
