# A typed login is missed without its port and greeting (no fix is possible)

**Found by** a model, while it fixed the false logins of RA2 and RZ5a.

**Symptom.** On an unusual port and without the server's direction, `first login a b` after other text gives no `login` event.

**Proof.** Any word is an IMAP tag, and any two words are a user and a password. So `web1 login failed: alice` is both a valid LOGIN
(RFC 9051, section 6.2.3) and a line that a log shipper sends. With the same port and no reply, both captures have the same bytes; the first needs an event
and an alert, and the second must have none. Reporting such lines was tried, and is the bug RA2. A mark would not help, because the alert
would still fire for each log. The value is omitted: the flow has `app_proto` `failed`.

**Tests.** `LateDetection.TakesNoLineOfOrdinaryTextForALoginOrABanner`; `KnownIssue.TypedLoginOnAnUnusualPortIsFoundWithoutTheGreeting`.
