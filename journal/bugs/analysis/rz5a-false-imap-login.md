# RZ5a: a log line gave an IMAP login

**Found by** a model tester.

**Symptom.** `web1 login failed: alice` with CRLF, as the first line on an unusual port, gave a `login` event and its alert.

**Cause.** RA2's fix accepted an unconfirmed `LOGIN` if its tag looked generated, which meant that it had a digit. Host names
have digits too. No release had this bug.

**Fix.** The tag is no evidence. `LoginDetector` remembers only the time of an unconfirmed `LOGIN`, and the event comes once the
greeting, which may lag in the capture, or another IMAP command confirms it. The commands that count have a syntax that is rare
in text, so `LOGOUT` is none. The same mistake was in two other places: `auth login failed for alice` was SMTP's `AUTH`, and
`Login failed` was a login in a flow that its first word `User` had made FTP.

**Rejected.** Requiring an uppercase verb: logs have `LOGIN` too, and some clients write `login`.

**Cost.** A one-way capture on an unusual port whose only IMAP command is `LOGIN` has no event. It has the bytes of a log line.

**Tests.** `LateDetection.TakesNoLineOfOrdinaryTextForALoginOrABanner`, `ReportsAnImapLoginAtItsOwnTimeOnceALaterLineConfirmsIt`.
