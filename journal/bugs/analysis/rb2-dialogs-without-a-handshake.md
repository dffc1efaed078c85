# RB2: dialogs without their handshake lost their protocol

**Found by** a model tester, as a regression of PE4. No release had this bug.

**Symptom.** IRC and FTP clients that end lines with LF gave `failed` and no login. A mail that quoted an HTTP request made SMTP `http`.

**Cause.** PE4 required CRLF of both sides, and never took the protocol as confirmed.

**Fix.** Only a known server needs CRLF. Once the peer has sent anything but HTTP, the protocol stays.

**Test.** `LateDetection.KeepsTheProtocolOfADialogWithoutItsHandshake`.
