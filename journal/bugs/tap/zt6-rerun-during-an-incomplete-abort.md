# ZT6: a rerun trusted the position of an earlier generation whose abort was not complete

**Found by** a model tester. 0.2.0 has the loss too; the refusal was a regression of [YF1's fix](yf1-shorter-copy-of-an-aborted-generation.md).

**Symptom.** Generation 0 has chunks without results, and generation 1 exists. `stream abort --generation 0` returns while the sink is unreachable. A rerun of the input then sent nothing and exited with 0, and the abort discarded all 200 packets.
A shorter input was refused with 65, although none of it was delivered. Both libraries' `send_file` did the same. A directory's run exited with 0 instead of 11, also during the latest generation's abort, because its query gets no busy reply.

**Cause.** `Ingress::list_generations` listed the accepted position, which is rolled back only when the sink's is known. `TapSession::resume_stream` replies busy until then only for the latest generation.

**Fix.**
- Ingress lists such a generation with the end of its known results, and appends `pending_aborts` to StreamOpened with its accepted position.
- A tap compares its input with the accepted position. If that would make it skip or refuse input, it leaves the name, repeats the existing query until no abort is pending, and compares again. Python's `send_file` waits if the file starts like that generation.
- While an abort is pending, the spool releases nothing before the verdict. A second comparison without the input's start would not report a discarded part between two intact generations.
- The check of released input, such as a directory's ledger, uses the known results and does not wait.
- The libraries' `Tap` continues only the latest generation, which the busy reply already covered.

**Rejected, without a build.** A busy reply during any generation's abort stalls a live tap that restarts or begins a generation. One for `is_stored_input` alone misses pipes, directories and 0.2.0. Listing only the known results repeats packets if the sink has more.

**A stall that the first version exposed.** It also encoded the empty list, which added 4 bytes to every StreamOpened and so changed the simulator's schedules.
`SinkPortOverloadTest.SurgeBeyondSinkPortsIsRefusedAndStallsNoOtherTenant/14`, which aborts nothing, then stalled the first tenant for 39 s instead of under 10; the other 39 seeds passed.
Omitting the empty list restores the earlier schedules. It does not fix that stall, which matches the rare case of the known issue `SurgeBeyondVerySlowSinkPorts`.

**Cost.** One appended field during a pending abort, which older clients ignore. A rerun that waits can time out with 11. Input that repeats another generation and fills the spool waits too.

**Limits.** Ingress knows fewer results than the sink has if a progress message was lost, and after a change of its primary it knows only those of the checkpoint. During a pending abort, a tap of 0.2.0 then repeats the difference,
and a directory or a killed pipe's successor can report a loss that does not happen ("is being aborted and may lose"). Neither case was run. A new tap with a cluster of 0.2.0 still has the bug.

**Tests.** `test_rerun_during_an_abort_of_an_earlier_generation` was the expected failure. All of `test_tap_pending_abort.py` failed without the fix, except `test_live_taps_do_not_wait_for_a_pending_abort`, which guards against a stall.
`PrefixVerifier.OnlyInputThatWouldBeSkippedDependsOnAPendingAbort` has the rule. The tester's script passes, and a rerun by the 0.2.0 program or the C++ `send_file` delivers each packet once.
