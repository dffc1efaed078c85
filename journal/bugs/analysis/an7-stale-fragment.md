# AN7: a stale IP fragment is joined to a later datagram

**Found by.** A model tester.

**Symptom.** After one lost fragment and a wrap of the identification within 30 s, a complete flow's hash included another
flow's bytes.

**Cause.** Fragments matched by key and timeout alone.

**Fix.** An entry is dropped after 64 later, complete datagrams of its hosts. Linux counts fragments, which would drop real
datagrams when a capture with several queues delays all first fragments. The count does not cover random identifications or a
wrap by unfragmented packets, so after any interruption an entry also collects the later fragments separately. They replace
the earlier ones on a conflict or a wrong checksum, or without a checksum if the capture had room for a wrap. What is still
joined unverified across a second counts as `defrag.unverified`.

**Cost.** An entry counts 512 instead of 320 bytes, and the fragments after an interruption are stored twice.

**Test.** `StaleFragments.*` and `Fragments.*`.
