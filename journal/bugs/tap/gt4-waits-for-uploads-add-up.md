# GT4: the waits for one sensor's earlier uploads added up, and lost its last ones

**Found by** a model tester. [FT7's first fix](ft7-long-hold-loses-a-closed-upload.md) was incomplete; 0.2.0 holds no connection.

**Symptom.** A sensor closed 64 uploads of 1.3 MB while a full spool drained at 1.6 Mb/s. The last 10 were cut short, and the tap exited with 65.

**Cause.** An upload waited for each earlier one in turn, and only the wait for each had a limit.

**Fix.** One deadline covers all consecutive waits of a connection.

**Cost.** Uploads that have waited 120 s are interleaved, as in 0.2.0.

**Test.** `test_upload_is_read_before_its_sender_would_discard_it` now uses one address, so both kinds of wait apply. It fails without the fix.
