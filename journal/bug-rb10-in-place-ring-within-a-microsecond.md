# RB10: a ring that is overwritten in place can still repeat packets (open)

**Found by** a model tester, as a rest of PE11.

**Symptom.** The new capture's first packet had the time of the old one's last. 2,000 packets gave 3,000 events, with exit status 0.

**Cause.** Only packets that are strictly earlier than the file's first count as the old capture's rest.

**Fix.** None tried yet. With a tail checksum that proves the old capture, the first early run that reaches it should suffice.

**Test.** `test_file_overwritten_in_place_within_a_microsecond`, expected to fail.
