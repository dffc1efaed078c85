# RE6: a stop takes 30 s and exits 1 if a live sender's clock is behind

**Found by.** A model tester.

**Symptom.** The sender had no backlog.

**Cause.** The fix of NE15 reads on while the packets' times precede the signal.

**Fix.** None. Subtracting the sender's least delay was considered and not built: a full queue on a slow link has a constant
delay too, and its backlog would be lost with exit status 0, which is worse.

**Test.** `test_signal_stops_a_live_sender_with_a_slow_clock`, which is expected to fail.
