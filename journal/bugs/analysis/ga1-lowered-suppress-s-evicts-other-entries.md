# GA1: a lowered `suppress_s` evicts another rule's suppression

**Found by.** A model tester. It is a regression of [FO1](fo1-changed-suppress-s-is-ignored.md).

**Symptom.** A rule with many keys went from 60 to 30 s. The table overflowed, and the alert of a rule with 86,400 s repeated after 240 s.

**Cause.** On loading, each entry whose lifetime no rule had got the longest one, even if it had expired. Those entries never left, and the oldest were evicted.

**Fix.** Entries keep their stored lifetime. Only a periodic sweep spares them for the longest `suppress_s`. A full table erases them by the stored
lifetime before it evicts anything. Converting only live entries was rejected, because those can fill three quarters of the table too.

**Cost.** If `suppress_s` is raised and the table becomes full, an entry that has had no match within its old time is erased without the anomaly, and its
alert can repeat once, as before FO1. The README's row on raised values says so. The snapshot format is the same.

**Test.** `Rules.EvictNoOtherSuppressionWhenOneIsLowered` fails without the fix.
