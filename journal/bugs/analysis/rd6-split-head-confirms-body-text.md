# RD6: a lost or split HTTP head confirms a protocol that body text suggested

**Found by** a model tester, as a regression of RB2.

**Symptom.** The flow is `ftp`, and its later requests have no event.

**Cause.** Any payload of the peer cleared `kIsProtocolUnconfirmed`, and so did the direction's own next one if the peer had sent any before.

**Fix.** Only a whole command or reply line from the other direction confirms the protocol. An unconfirmed protocol stays too, unless a
segment starts with an HTTP message, so a command that the list lacks costs nearly nothing.

**Rejected.** Also requiring that the line follows no gap: a head that is lost at a direction's start leaves no gap.

**Tests.** `LateDetection.RequestAfterBodyTextAndASplitHead`; `LineOfThePeerConfirmsADialogThatLaterQuotesHttp` guards RB2.
