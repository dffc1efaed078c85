# XT1: a capture that overwrote a sent one in place repeated its earlier packets

**Found by** a model tester. A regression of [UT7](ut7-ring-without-a-known-end.md)'s fix.

**Symptom.** The new capture had packets over 20 s earlier than its first. Those that a read found before the old end was overwritten were delivered twice, with exit status 0.

**Cause.** The tap took them for an unread rest of the old capture, although they lay before that one's intact last packet.

**Fix.** While that packet is intact, the time alone marks no rest. Only a break in the framing or an offset beyond it does.

**Cost.** The same bytes can be a whole unread cycle that is shorter than its predecessor, and whose records line up. Its rest is again neither sent nor counted, as before UT7's fix.

**Test.** `test_clock_step_within_a_capture_that_overwrites_a_sent_one`.
