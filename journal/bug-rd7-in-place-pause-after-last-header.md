# RD7: an in-place writer with packets of one size can repeat its file (open)

**Found by** a model tester, as a rest of RB4.

**Symptom.** 200 packets gave 300 events, with exit status 0.

**Cause.** The new last header and the old payload form a whole record, which is sent. Its completion then looks like another overwrite.

**Fix.** None yet.

**Test.** `test_in_place_writer_pauses_after_the_last_header`, expected to fail.
