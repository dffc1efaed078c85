# AN15=TA2: a pcap header with a time zone is read as a packet

**Found by.** Two model testers.

**Symptom.** After another pcap file, a file with a non-zero `thiszone` had no events, and `send` exited with 0.

**Cause.** A packet's timestamp can equal a magic number, and the framer preferred that reading unless the time zone was 0.

**Fix.** The header reading wins unless the two fields are the plausible lengths of a packet.

**Test.** `CaptureDamage.FileHeaderWithTimeZoneIsNoDamage`.
