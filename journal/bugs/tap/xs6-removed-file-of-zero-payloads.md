# XS6: a followed file lost its last write if it was removed after a read into zeros

**Found by** a model tester. 0.2.0 does not have it.

**Symptom.** 99 of 100 packets were missing and one was counted, with exit status 0.

**Cause.** A reader that has passed zeros which a writer may fill cannot continue. For a removed file, the tap closed its descriptor with that reader.

**Fix.** The tap keeps the descriptor, and reads the file again through it.

**Test.** `test_file_of_zero_payloads_is_sent_after_its_removal`.
