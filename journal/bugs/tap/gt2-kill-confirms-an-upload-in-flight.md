# GT2: a kill confirmed an upload whose end was on the network

**Found by** a model tester. 0.2.0 has it too.

**Symptom.** On a link of 2 Mb/s, a sender that waited for the tap's close got it at the tap's kill. Only 8,699 of its 20,000 packets had arrived.

**Cause.** The tap had spooled all that had arrived, so the kernel sent a FIN.

**Fix.** That of [FT2](ft2-kill-confirms-a-held-upload.md), in its final form.

**Cost.** A stop by a signal resets the connections that are still open too. A sender that retries after a reset repeats the spooled part.

**Test.** `test_kill_does_not_confirm_an_upload_whose_end_has_not_arrived` fails without the fix. It replaces the control of FT2's second attempt, which required that FIN.
