# A rerun repeated a stream whose tombstone was evicted

**Found by:** A model reviewer, from the journal and the documents (also EE9); a model tester reproduced it.

**Symptom:** 12,000 later streams in an 8 MiB log made ingress forget a file.

**Cause:** Tombstones beyond a sixth of the capacity were released before their lifetime ended.

**Fix:** They become compact instead: 61 bytes, with a hash for the name, which serve a rerun equally. When those take
45% of the capacity, new streams of the tenants that have most are refused, and at 50% those of all. A file gets a refusal,
because the space may not return for days; [live input](so8-tombstones-end-live-taps.md) gets busy replies. After the lifetime a rerun is still a new stream, as
documented.

**Other attempts and limits:** The first compact form left out the stream identifier, and failed the simulator's audit
when a tap opened such a stream again. Rejected: a Bloom filter, which refuses innocent names and cannot resume.

**Cost:** The default 1 GiB log holds about 4 million streams per lifetime. `stream list` omits compact tombstones.

**Test:** `FullLogRefusesTheLargestTenantAndForgetsNoStream`; `test_oldest_tombstones_make_room_for_new_streams` follows
the refusal's message.
