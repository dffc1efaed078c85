# QA6: logins were missed although port and greeting confirmed them

**Found by** a model tester.

**Symptom.** No `login` event for a user name with a space, or inside CONNECT if a command's CRLF was in a later segment.

**Cause.** The strict syntax for unconfirmed lines also applied to confirmed ones, and a tunnel was handed over only at a whole line.

**Fix.** A confirmed `USER` may have any argument, and a `LOGIN` may start with a quoted one. After a greeting, the client's first bytes that
are no HTTP request hand the tunnel over.

**Test.** `LateDetection.FindsALoginInsideConnectIfTheTargetPortOrTheGreetingConfirmsIt`.
