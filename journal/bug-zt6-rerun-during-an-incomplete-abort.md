# ZT6: a rerun trusts the position of an earlier generation whose abort is not complete

**Found by** a model tester. **Open**; no fix was tried.

**Symptom.** Generation 0 has chunks without results, and generation 1 exists. `stream abort --generation 0` returns while the sink is unreachable. A rerun of the input then sends nothing and exits with 0, and the abort discards all 200 packets.
A shorter input is refused with 65, although none of it is delivered. Another rerun after the sink's return sends either.

**Cause.** `Ingress::list_generations` lists the accepted position, which is rolled back only when the sink's is known. `TapSession::resume_stream` replies busy until then only for the latest generation. The list does not tell the tap that a position is not final.

**Options.** A busy reply for an earlier generation too would stall the name's live tap after a reconnection, for as long as that sink is unreachable. A flag in the list changes the protocol.

**The refusal is a regression** of [YF1's fix](bug-yf1-shorter-copy-of-an-aborted-generation.md), which stays: the refusal is reported and needs an unreachable sink, while the old repeat was silent and followed any abort.

**Tests.** `test_rerun_during_an_abort_of_an_earlier_generation` is expected to fail. Its control is `test_rerun_after_an_abort_of_an_earlier_generation`.
