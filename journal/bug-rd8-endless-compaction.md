# RD8: with 32,768 partitions on 8 MiB logs, ingress compacts without end (open)

**Found by** a model tester, as a regression against 0.2.0.

**Symptom.** After 300 small streams, `down`, `up` and 150 more, `send` never finished. Half the partitions or twice the log pass.

**Cause.** Probably the compactor's path for short space frees and rewrites the segments of partition records, which have grown and are not
live bytes.

**Fix.** None yet.

**Test.** None yet.
