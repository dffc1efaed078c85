# YE4a: a RST of the ports' earlier connection split the new one

**Found by** a model tester, in Linux traffic on 200 client ports with 2% loss.

**Symptom.** A SYN, a RST with an earlier connection's number, the same SYN and a normal exchange gave two flows (RFC 9293, figure 9).

**Cause.** Until the peer's direction had started, any RST closed the flow. The repeated SYN then began a new one.

**Fix.** While the server's direction has not started, and the client has sent a SYN but no PSH or FIN, its RST is ignored if the number precedes the SYN or is out of the window.

**Rejected.** Checking every RST of a one-way capture. No acknowledgment shows there how much data the capture has lost before it.

**Cost.** An attempt that its client resets with an unrelated number stays open until its timeout or the next SYN. An old number up to 64 KiB after the SYN is in the window,
and still closes the flow. The results of the 61 public captures are unchanged.

**Tests.** `PortReuse.ResetOfAnEarlierConnectionDoesNotSplitTheHandshake` fails without the fix. `AnotherSynAfterAnIgnoredResetIsANewFlow` and `ResetAfterTheSynClosesAOneWayFlow` check its limits.
