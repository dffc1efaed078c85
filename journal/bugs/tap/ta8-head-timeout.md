# A slow rerun through a pipe was repeated

Found by a model tester. A rerun whose first 4,096 bytes took over a second was sent again.

**Cause.** A timeout decided that the input was new.

**Fix.** The timeout is gone; the evidence of journal/bugs/capture/ta7-long-pcapng-header.md decides instead.

**Cost.** A replay waits for 4,096 bytes or its end if another host has sent a longer generation of the name.

**Test.** `test_pipe_that_pauses_in_its_head_is_still_compared` in tests/system/test_tap_identity.py.
