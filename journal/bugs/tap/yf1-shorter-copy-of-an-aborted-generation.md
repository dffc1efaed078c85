# YF1: a shorter copy of an aborted generation was delivered again

**Found by** a model tester. 0.2.0 has it too. The Python client's part is [recorded with YF2](../clients/yf2-python-repeats-a-shorter-copy.md).

**Symptom.** After `stream abort`, a shorter file, or the spool of a killed rerun, became a new generation: 1,600 deliveries for 1,000 packets.

**Cause.** `PrefixVerifier::finish` never took an input for shorter than a generation that has lost data. But that one's position is the end of what it has delivered.

**Fix.** It counts like a closed generation.

**Not changed.** `is_overtaken` and `is_ledger_stale` also skip such generations. They use the highest possible end, which can be too high if an abort precedes a gap, so counting them could withhold unsent input.
By the code, a spool that a power loss has cut now falls under the fixed rule. A restored ledger whose files differ from an aborted generation's can still repeat some, as documented, but may lack the notice. The first case was not run; the second [was reproduced later](outdated-ledger-after-an-abort.md).

**Cost.** A shorter input with new packets is refused after an abort too, as it is after a close.

**Tests.** `PrefixVerifier.AbortedGenerationLacksOnlyWhatFollowsItsEnd` and both `abort` cases of `test_send_withholds_a_shorter_copy_of_an_ended_generation` failed without the fix. The tester's script passes.
