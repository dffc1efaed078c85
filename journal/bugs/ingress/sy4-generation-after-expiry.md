# A name used generation 0 again after its tombstone expired

**Found by:** A model tester.

**Symptom:** Two captures named `monday.pcap` had equal line keys.

**Cause:** Nothing of a name outlived its tombstone.

**Fix:** An expiring tombstone raises a generation floor in its partition. A partition has up to 160 floors; beyond
that, a tenant's names share one.

**Cost:** A new name can start above generation 0 once many tombstones have expired.

**Test:** `GenerationsOfExpiredTombstonesStayUsed`; `test_name_gets_a_new_generation_after_its_tombstone_has_expired`.
