# A directory without its ledger is repeated (partly open)

Collected by a model from the earlier journal and manual. A followed directory, and every run of another but the first, was
sent again on a new host.

**Cause.** Their checksums were counters.

**Fix.** The content checksum of journal/bugs/tap/ta1-restored-spool.md finds the accepted files through all generations. It fails if sent
files are gone, or were interleaved by two writers; those directories are still repeated, with a notice.

**What remains.** The usual trigger is a ring that has deleted its oldest sent files, on a host that has lost its ledger. The files that are still there are delivered again. Nothing is lost.

**Tried.** Only the fix above. The designs below were judged on paper.

**Why the rest is not fixed.** The ring's case can be fixed, but only with new stored data in ingress and a new field in the tap's protocol: the fingerprints of a generation's last N files would cover
rings of up to N files. That was not built. What is stored now does not suffice:

| Design | Obstacle |
| --- | --- |
| Confirm the present files by the generation's CRC | CRC-32 is invertible, so for any files some start value gives the stored end value, and the deleted files' value is unknown. |
| Keep the checksum at the last file's start in the [InputMapping](pe3-po4-incomplete-generations.md) | It is a new field too. It would pass the test below, but a ring has earlier files, and skipping those uncompared would lose a late one. |

Only the general case has no fix with bounded state. A host sends any subset of n known files and is lost with its ledger. A new host's directory has only file i, which it must send exactly if the subset
lacks it. So the cluster's state gives every member of the subset, and has at least n bits. An open generation has no limit on n, and ingress's space guarantee rests on the fixed size of its record and its tombstone.

**Cost.** The first listing is compared before anything is sent.

**Test.** `test_followed_directory_without_its_ledger_is_compared_or_reported` in tests/system/test_tap_directory.py;
`test_ring_directory_without_its_ledger_repeats_no_file` in tests/system/test_known_issues_tap.py (expected to fail).
