# VT6: a preallocated ring repeats a cycle if its writer pauses at the old end (open)

**Found by** a model tester. It is a regression of UT9's fix. In such cases 0.2.0 is exact or loses a few packets.

**Symptom.** With a pause within the old last packet or before a pcapng statistics block, up to the whole cycle is delivered twice, or a false drop is counted.

**Cause.** The ledger stores no size for a file that ends in zeros. Once the old last packet is touched, nothing protects the old rest.

**Attempts.** None. Comparing the end of the nonzero bytes instead of the size should fix it.

**Test.** `test_preallocated_ring_pauses_at_the_old_end`, expected to fail.
