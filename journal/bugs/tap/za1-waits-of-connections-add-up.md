# ZA1: the waits of idle connections added up, and a signal then lost the last ones

**Found by** a model tester. A regression of the fix of YE2.

**Symptom.** 40 uploads from one address stayed open after their last byte. Each started 2 s after the previous one. After a signal, the last 10 passed the
limit of 30 s and lost their rest.

**Cause.** A release restarts a connection's 2 s, so the next one waited for it in turn. The 30 s included the time for which the tap itself held a connection.
Replays of different hours, which wait by the rule of [NE12](ne12-concurrent-connections.md), had the same loss.

**Fix.**
- If a connection that was itself held outlasts a wait, its address's open connections wait only for unread bytes, during which the tap is never idle. The timeouts
  of connections that were never held run concurrently, so one idle connection does not end the order of the uploads behind it.
- After a signal, a connection's 30 s start at its release, and all holds end after 30 s.
- A connection that may be live no longer waits for a predecessor's unread bytes, which could be 16 MiB for each earlier connection. That caused [ZZ1](zz1-live-connection-overtakes-its-backlog.md), and is undone for earlier uploads.

**Rejected, not built.** The kernel's time of the last arrival: a held connection's window is full, so its bytes arrive only after the release. Undoing YE2: that
gave wrong answers in plain use.

**Cost.** The input can take 60 s after a signal instead of 30 s. If a held upload stalls for 2 s, those behind it are ordered only by unread bytes. A file that is under 2 s old
is interleaved with the unread rest of the previous one.

**Unchanged.** Idle open replays whose times are more than 20 s apart still start 2 s after each other, without loss. Starting them together would split their flows.
A live sender whose clock is more than 2 s behind looks like an upload, and can wait for a replay from its own address (`test_live_sender_with_a_late_clock_is_not_held` is expected to fail).

**Tests.** `test_waits_for_idle_connections_do_not_add_up` and both cases of `test_signal_takes_the_backlog_of_held_connections` in
tests/system/test_tap_connections.py fail without the fix.
