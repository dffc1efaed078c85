# EE31: `/metrics` discloses tenant and consumer names

**Found by.** A model tester, from the journal and the documents.

**Symptom.** It needs no credential.

**Cause.** The names were labels.

**Fix.** Without an admin credential the labels are keyed hashes, so existing alerts keep firing. Node addresses stay in a
client's map, which needs them.

**Test.** `test_metrics_have_names_only_for_an_administrator`.
