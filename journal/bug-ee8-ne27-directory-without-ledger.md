# A directory without its ledger is repeated (partly open)

Collected by a model from the earlier journal and manual. A followed directory, and every run of another but the first, was
sent again on a new host.

**Cause.** Their checksums were counters.

**Fix.** The content checksum of bug-ta1-restored-spool.md finds the accepted files through all generations. It fails if sent
files are gone, or were interleaved by two writers; those directories are still repeated, with a notice. That needs the
cluster to store fingerprints of single files. No state of a bounded size can replace them: any subset of n files may have been sent, and
a rerun that has only one of them must decide about that one, which takes at least n bits. The [InputMapping](bug-pe3-po4-incomplete-generations.md)
could hold the checksum at the last file's start. That would pass the test below, but a ring has earlier files too, and skipping those
uncompared would lose a late one.

**Cost.** The first listing is compared before anything is sent.

**Test.** `test_followed_directory_without_its_ledger_is_compared_or_reported` in tests/system/test_tap_directory.py;
`test_ring_directory_without_its_ledger_repeats_no_file` in tests/system/test_known_issues_tap.py (expected to fail).
