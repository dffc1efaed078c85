# QE2: after an upgrade from 0.1.0 and a restore, `export` reported a false loss

**Found by.** A model tester, as a regression of the fix of [PO1](../restore/po1-return-to-later-disks.md).

**Symptom.** Every run exited 11, although the destination was complete.

**Cause.** A deletion by 0.1.0 does not say where it ended. Its upper bound lay in the range that the upgrade had skipped, so the reader
took the notice for a new one when the sink sent everything again.

**Fix.** The sink omits such a deletion below a cursor that is from other disks.

**Test.** `TrimOfFirstReleaseIsNotReportedAfterARestore`.
