# Scan windows used the times of timeouts

**Found by** a model tester.

**Symptom.** 40 ports probed in 60 s gave no alert if one was closed. Probes 19 s apart gave an alert if the capture
then ended.

**Cause.** A flow counted at the time when it was due: 30 s after a RST, 300 s after an unanswered SYN, or at the
stream's end. The fan-out features had the same mistake, and a `max_period_s` below the timeout lost every period.

**Fix.** `WindowTable` keeps several open windows for each key, selected by packet time. Flows arrive out of order, so a
window grows in both directions, never beyond `window_s`. Entries live 430 s longer, or as long as their flow's delay.

**Rejected.** A window that starts at the first flow to *end* splits a scan whose closed port is in its middle. Windows
at multiples of `window_s` split any short scan that crosses one.

**Cost.** Up to four lookups instead of one, 8 more bytes for an entry, and more live entries within the same
`max_table_entries`. The snapshot has version 2; a window of version 1 continues from its stored time.

**Tests.** `Features.CountProbesByTheirPackets*`, `CountNoProbesOfDifferentWindows*`, `KeepAShortPeriod*`.
