# RE6: a stop takes 30 s and exits 1 if a live sender's clock is behind

**Found by.** A model tester.

**Symptom.** The sender had no backlog.

**Cause.** The fix of NE15 reads on while the packets' times precede the signal.

**First idea.** Subtracting the sender's least delay is not enough. A replay's least delay is its latest, so its backlog would be lost with
exit status 0. A full queue on a slow link has a constant delay too.

**Fix.** `SenderClock` takes a delay for the clock's offset only while it is constant within 1.5 s and is also the connection's least. That excludes a
replay, and a queue that has filled. It needs 30 s of that, or 3 s if no read ends inside a record, as the segments of a queue do.

**Limit.** A queue that was full before the connection began, and drains for 30 s at exactly the rate of its capture, gives the same bytes
at the same times as a slow clock. Its sender sees the connection fail, as any live sender does at a stop.

**Tests.** `SenderClockTest`, `test_signal_takes_a_backlog_that_arrives_at_the_pace_of_its_capture`, and
`test_signal_stops_a_live_sender_with_a_slow_clock`. That one required the tap to have exited at the moment of its sender's first
error, which is a race. It now requires that error within the same 5 s, and then exit status 0.
