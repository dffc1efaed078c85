# RE5: a listener stops reading a live sender whose clock is ahead

**Found by.** A model tester.

**Symptom.** It had no result while another sender, which had begun with a backlog, was active.

**Cause.** The fix of NE12 judged a replay by its mean rate since its first packet.

**Fix.** The rate of the last seconds decides.

**Test.** `test_sender_that_has_caught_up_holds_no_other_back`.
