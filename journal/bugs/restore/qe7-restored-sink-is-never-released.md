# QE7: after the restore of a full sink, a running reader never freed it

**Found by** a model tester, as a regression of [PO1](po1-return-to-later-disks.md).

**Symptom.** The tenant's streams stalled for good, beside a C++ `Consumer` or an `export` of 0.1.0 that had read everything.

**Cause.** The sink no longer stored a cursor from before a restore, and relied on the commit of the notice's cursor. A client of 0.1.0
gets no notice, and the library's caller gets no result that it would commit.

**Fix.** The sink stores that cursor for a client that does not reread. If the sink lacks the caller's cursor, the library commits the
notice's in its place, unless it has returned a result of that partition that the caller has not committed.

**Test.** `test_library_consumer_without_a_new_result_releases_those_of_the_backup`. For a client of 0.1.0, `CursorFromAfterABackupReleasesResultsIfItsClientGetsNoNotice`.
