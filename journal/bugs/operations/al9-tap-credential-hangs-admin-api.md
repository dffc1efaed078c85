# AL9: a tap credential hangs the leader's admin API

**Found by.** A model tester.

**Symptom.** Four bodies of 1.5 MB occupied every thread, and blocked the revocation.

**Cause.** Parsing preceded authorization, and the parser's callback takes quadratic time.

**Fix.** The head alone is authorized. A consumer credential may send 16 KiB. Anonymous callers, tenants and administrators
have separate threads, and the depth is checked after parsing.

**Test.** `test_request_is_authorized_and_limited_before_its_body_is_read`, `test_body_with_many_objects_is_answered`.
