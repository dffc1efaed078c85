# AL16: a tap credential gets 200 for `list_consumers`

**Found by.** A model tester.

**Symptom.** The list was empty.

**Cause.** The request did not check the credential's kind.

**Fix.** The admin server admits only consumer and admin credentials there.

**Test.** `test_request_is_authorized_and_limited_before_its_body_is_read`.
