# RZ5d: IMAP logins inside CONNECT were missed

**Found by** a model tester.

**Symptom.** A login whose tag had no digit gave no event inside a tunnel, even with the greeting and the target port 143.

**Cause.** The HTTP analyzer had its own, stateless test, so every tunneled command counted as unconfirmed. It also stopped at
a line that this test then refused.

**Fix.** It passes the tunnel's lines to the `LoginDetector` that undetected flows use, with the target's port. That also finds
tunneled logins that are typed by hand.

**Cost.** 32 bytes for each HTTP analyzer.

**Test.** `LateDetection.FindsALoginInsideConnectIfTheTargetPortOrTheGreetingConfirmsIt`.
