# FS1: an idle ingress shard refuses new streams

**Found by.** A model tester.

**Symptom.** From 5 to 30 s after its last stream ended, a shard refused new streams as an overload.

**Cause.** An empty shard slows its timer tenfold. Admission then ran once a second, and took that for a lack of CPU time.

**Fix.** Lateness is measured against the delays that the timer was given, and admission runs every 100 ms in both states.

**Test.** `AdmissionTest.ShardWhoseLastStreamHasEndedOpensTheNextAtOnce`.
