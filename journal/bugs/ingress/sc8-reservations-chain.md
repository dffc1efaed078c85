# SC8: a rolling restart locked a restarted tap out of its stream

**Found by** a model tester, on real processes. It is a regression from [TA10](ta10-waiting-tap-at-failover.md).

**Symptom.** The rerun of a `send` that had been killed 8 s earlier waited over 10 s while the ingress nodes were restarted in turn.

**Cause.** Every new primary reserved each open stream for its last tap for 4 s, so the reservations chained.

**Fix.** A stream whose record says that its tap has been gone is not reserved. A primary logs that after 3 s without the tap.

**Limit.** Primaries that change less than 3 s apart, from the tap's death on, still renew the reservation. None of them can tell it from a tap that is reconnecting.

**Test.** `TapRestartTest.NewPrimaryReservesNoStreamForATapThatHasLeftLongAgo`.
