# A restored spool discarded new files

Found by a model tester. After a host snapshot was restored, `send` skipped as many new fragments as it had sent since, with
exit status 0.

**Cause.** A directory's and an interface's checksum was a fragment counter, which the restored ledger used again.

**Fix.** Every input has a checksum of its content, and only equality matches. A ledger that is behind the cluster compares
the files that it lacks, up to the end of the first listing. If they exceed the spool, a dry run with a copy of the ledger
compares them first. Restored fragments that cannot be compared are kept as a capture file. A random number per process was
rejected, because it repeats every file when only the spool is restored. The first version stopped comparing at a full spool,
and repeated 3,000 of 3,100 packets.

**Cost.** Such a comparison reads the files twice. If it matches nothing, they are sent with a notice.

**Test.** `test_restored_spool_sends_exactly_the_new_files`, `test_comparison_beyond_the_spool_size_discards_no_new_file`,
`test_restored_backlog_is_kept_instead_of_repeated` in tests/system/test_tap_identity.py.
