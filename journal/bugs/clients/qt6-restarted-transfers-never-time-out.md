# QT6: under recurring outages, readers neither finished nor timed out

**Found by.** A model tester.

**Symptom.** With an outage every 8 s and a result that takes 12 s, `results` and Python's reader still ran after five timeouts.

**Cause.** A new link restarts a result at its first byte, and those bytes counted as progress.

**Fix.** From the fourth attempt on, only bytes that no earlier attempt has reached count. Applying that to the second attempt was
rejected: one outage near the end of a long transfer would then end a read that succeeds.

**Tests.** `TransferThatKeepsFailingIsNoProgress`, `test_reader_times_out_on_a_result_that_never_arrives_whole`.
