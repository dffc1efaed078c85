# A directory without its ledger is repeated (partly open)

Collected by a model from the earlier journal and manual. A followed directory, and every run of another but the first, was
sent again on a new host.

**Cause.** Their checksums were counters.

**Fix.** The content checksum of bug-ta1-restored-spool.md finds the accepted files through all generations. It fails if sent
files are gone, or were interleaved by two writers; those directories are still repeated, with a notice.

**Proof that a fix needs state that grows with the files.** A host sends any subset of n known files and is lost with its ledger. A new host's directory has
only file i, which it must send exactly if the subset lacks it. Its only source is the cluster, whose state thus gives every member of the subset and has at
least n bits. An open generation has no limit on n, and its record and its tombstone have a fixed size, on which ingress's space guarantee rests.

**Bounded designs that fail.** The generation's CRC cannot confirm a suffix: CRC-32 is invertible, so for any present files there is a start value that gives
the stored end value, and the lost files' value is unknown. The [InputMapping](bug-pe3-po4-incomplete-generations.md) could hold the checksum at the last
file's start. That would pass the test below, but a ring has earlier files too, and skipping those uncompared would lose a late one. The fingerprints of the last N
files would cover rings of up to N files. That is a new kind of stored data in ingress, and was not built.

**Cost.** The first listing is compared before anything is sent.

**Test.** `test_followed_directory_without_its_ledger_is_compared_or_reported` in tests/system/test_tap_directory.py;
`test_ring_directory_without_its_ledger_repeats_no_file` in tests/system/test_known_issues_tap.py (expected to fail).
