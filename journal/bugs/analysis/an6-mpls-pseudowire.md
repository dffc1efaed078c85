# AN6: a pseudowire is decoded by its MAC address

**Found by.** A model tester.

**Symptom.** Without a control word, a destination address that starts with 00:00 or the nibble 4 or 6 gave no events, or
flows between invented addresses.

**Cause.** The first bytes alone chose among IP, Ethernet and a control word.

**Fix.** Each reading is scored by its EtherType, IP version, length, protocol and header checksum, and the best wins. That
also decodes control words with flags or a length.

**Test.** `Encapsulation.DecodesAPseudowireWithAnyDestinationAddress`.
