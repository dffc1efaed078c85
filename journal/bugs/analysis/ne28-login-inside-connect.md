# A login inside an HTTP CONNECT tunnel was missed

**Found by** a model tester.

**Symptom.** An FTP login through a proxy gave no `login` event.

**Cause.** The HTTP analyzer handed a tunnel over only to TLS and SSH.

**Fix.** It also does so at a login protocol's command, unless a segment was lost or the flow has had its login.

**Tests.** `LateDetection.FindsAnFtpLoginAfterAGapOrInsideConnect`.
