# XC1: a drain gave primaries to a spare with slow ports

**Found by** a model tester. It was a regression of the fix for [WC2](wc2-drain-beside-a-spare.md), and was never released.

**Symptom.** One of three ingress nodes was a spare, and its ports became slow, which nothing shows while it holds no partition. Another node got
SIGTERM. The spare took up to 33 of 64 primaries, and their streams stalled for 10.5 to 19.9 s instead of 2.1 to 2.8 s.

**Cause.** A drain that left one other node readmitted a spare that had never been probed.

**Fix.** That change is undone. WC2 is open again: its stalls of under 4 s keep the limit of 10 s.

**Remains.** The slow spare stays out for the whole drain, which times out. When the drained node exits, the spare is the role's only second node and
is used. In two reruns the longest stall was 2.9 and 12.6 s; the second began at that exit, after which the spare got a few primaries. It was not traced further.
Three runs of the code from before WC2's fix gave 1.7 to 2.8 s.

**Test.** `HolderHealthTest.DrainDoesNotReturnASlowSpare`.
