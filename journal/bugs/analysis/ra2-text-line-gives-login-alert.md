# Ordinary text gave false `login` and `ssh` events

**Found by** a model tester.

**Symptom.** The log line `User login failed: alice` gave an IMAP login and its alert, `user www-data;` in an uploaded file gave
`app_proto` ftp, and a banner in a downloaded report gave an `ssh` event.

**Cause.** The new detection at later lines accepted one line's syntax on any port. No release had this bug.

**Fix.** A command needs its protocol's port or greeting. Without either, as in a one-way capture or a CONNECT tunnel, it must
end in CRLF, and an IMAP tag must look generated; outside a tunnel, only commands may precede it. An SSH banner after other
text needs port 22, the peer's banner, or a key exchange directly after it.

**Failed attempt.** The first version replayed a waiting banner only if the peer's was found at a later line too. An existing
test showed that it lost the server's banner when the client's was its first line.

**Cost.** Up to 256 bytes of state for each direction with an unconfirmed banner. A login that is typed by hand on an unusual
port is missed if the capture lacks the greeting.

**Later.** The rule about tags was wrong both ways; see RZ5a and RZ5d.

**No fix is possible** for the typed login without port or greeting. `help me`, then `first login a b`, is also a chat message
or a text file, byte for byte, and the tests require no event for `web1 login failed: alice`, which has the same syntax.

**Tests.** `LateDetection.TakesNoLineOfOrdinaryTextForALoginOrABanner`. The two tests after it check what must still be found.
