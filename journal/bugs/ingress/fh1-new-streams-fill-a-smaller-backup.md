# FH1: records of new streams fill a smaller backup's release reserve

**Found by** a model tester.

**Symptom.** The ingress logs had 32, 8 and 8 MiB. A tenant whose consumer was stopped sent 56,000 files of 300 bytes, of which about 27,000 were open at once. The small logs reached 128% of their capacity,
and another tenant could not send 200 kB. They stayed there for the 90 s that were watched after the consumer resumed. Raising `log.limit_bytes` on the small nodes ended it. No accepted data was seen lost.
That repeated in 3 of 3 runs, and 0.2.0 has it too. Equal logs, logs of 16, 8 and 8 MiB, and a running consumer each passed one run. With equal logs and a skewed layout, one log reached 115% once, with a stall of 7 s.

**Cause (from the code).** `LogAdmission::check_new_stream` compares only the primary's own usage with its limit, while the checks of chunks use the partition's fullest holder. The new record is appended as a release entry.
So a primary with free space fills its backup up to `SpaceLimit::kRelease` with entries that free nothing, and then no checkpoint, last chunk or tombstone fits.

**Fix.** A new stream is also refused while any holder of its partition is above 115% of its capacity, or 126% for a small tenant. The lower limit for a tenant with a backlog stays the primary's alone, so nothing changes beside a backup that is merely full.
The original script passes, with the small logs at 111 and 115%.

**Test.** `NewStreamsLeaveAnotherTenantSpaceInASmallerBackup` fails without the fix. It does not cover the consumer's return. Its control is `NewStreamsLeaveAnotherTenantSpaceInEqualLogs`.
