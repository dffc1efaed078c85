# VT5: a ring whose file header changes repeated its previous cycle

**Found by** a model tester. It was a regression of UT3's fix; 0.2.0 has it too.

**Symptom.** A writer overwrote the file in place with another header, and wrote its first packet later. The tap sent the old capture again, and exited 0.

**Cause.** A new key with the old first time counted as an edited copy.

**Fix.** The ledger has the checksum at the old capture's first packet and at its end. If the file's records lead from the one to the other, they are sent already, whatever
header precedes them. An edited copy differs in some packet, and is still sent whole.

**Rejected.** Comparing only the first and the last packet would withhold a copy with edited packets between them. The old checksum at the first packet can be
computed by running the CRC backwards, which needs no new field, but cannot verify the first packet.

**Cost.** 16 bytes per ledger record. A header that is corrected in place, such as its link type, does not send the packets again.

**Tests.** `InPlaceModel.ChangingHeaderRepeatsAndLosesNothing`, `test_ring_whose_header_changes_before_its_packets`.
