# One failing flow record quarantined every later chunk

**Found by:** A model tester.

**Symptom:** A plugin threw at one flow's end. Chunks 3 to 10 were quarantined, and the stream never finished.

**Cause:** The flow stayed in the state before the quarantine, so each later chunk ended it again.

**Fix:** A quarantined chunk advances packet time, so due flows end in it. If a stage fails on that too, the chunk
bypasses that stage and the later ones, and the sink writes its `error` result. A stage that is bypassed twice in a row
restarts without its state, except `reassembly`, which would lose the file header. `decode` accepts a flow index whose
end it has missed.

**Other attempts and limits:** Rejected: discarding the state after two quarantines, because two poison packets would
then cost every open flow.

**Cost:** The other flows that end in the bypassed chunk lose their `flow` events.

**Test:** `test_failure_costs_no_packet_of_a_later_chunk`.
