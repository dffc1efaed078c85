# Cleartext logins and SSH banners were missed

**Found by** a model tester.

**Symptom.** No `login` event for FTP after a plain greeting and `OPTS`, POP3 after a bare `+OK`, one-way IMAP, or SMTP
`AUTH` after a refused `DATA`. SSH banners were missed after a notice line or a SOCKS handshake.

**Cause.** Detection tested only each direction's first line for these protocols, and the login analyzer stopped at the
first message or gap.

**Fix.** Undetected TCP flows are tested at every line of text, across segments. After a loss the line may be part of a
body, so the port must confirm it. The login analyzer skips SMTP messages, BDAT chunks and IMAP literals, follows the
server's refusal of them, and continues after a gap except in IMAP.

**Failed attempt.** Taking any `AUTH` line after an unanswered `DATA` for a command reported the message text of an
existing test. It must have a command's syntax.

**Cost.** Text of undetected flows, and mail without a login, is scanned for line ends; not measured. The snapshot of
`decode` has version 5.

**Tests.** `LateDetection.*`.
