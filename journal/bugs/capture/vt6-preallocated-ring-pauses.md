# VT6: a preallocated ring repeated a cycle if its writer paused at the old end

**Found by** a model tester. It was a regression of UT9's fix.

**Symptom.** With a pause within the old last packet or before a pcapng statistics block, up to the whole cycle was delivered twice, or a false drop was counted.

**Cause.** The ledger stored no size for a file that ends in zeros. Once the old last packet was touched, nothing protected the old rest.

**Fix.** The size is stored again, and the checksum of the last nonzero byte also covers the zeros after it, which a writer that has passed that byte has filled. UT9 stays
fixed by its real cause: the header of a packet that ends in the zeros proves that the packet before it is written.

**Cost.** A preallocated ring now behaves like any other: a cycle that ends within the old last packet has its own last one withheld and counted as dropped. Before, that was
sent, and the old bytes after it were counted.

**Tests.** `InPlaceModel.PreallocatedFileRepeatsAndLosesNothing`, `test_preallocated_ring_pauses_at_the_old_end`. In [the model](ut7-ring-without-a-known-end.md), 204 of 600
such rings repeated packets before, and none does now.
