# A large result never reached an exporter with slow commits

**Found by** a model tester: with database commits of 3 s, no row of a 20 MB result arrived in 60 s, while other streams'
rows did. There was no error.

**Cause.** A commit blocks the exporter's event loop. The sink closed the silent link after 1.5 s, the partial result was
discarded, and the next commit began before the new transfer could finish.

**Fix.** A node gains nothing from closing a reader's link early, so that link's silence timeout is 30 s longer
(`LinkTimeouts::use_max_silence_timeout`). It came with the [timeouts for slow links](../clients/al4-slow-link-timeouts.md).

**Cost.** A dead reader's link stays 30 s longer.

**Longer commits.** Any timeout can be outlasted, and a reader that is silent for good must lose its link. So the exporter now commits
on a second thread, while its loop answers the sink and consumes nothing. That costs the start of a thread per commit. The expected failure
`ReaderThatIsSilentFor40SecondsKeepsItsLink` asked for a longer timeout, so a test of the exporter with the same 40 s replaces it.

**Tests.** `TenantLimitsTest.ReaderThatIsSilentFor20SecondsKeepsItsLink`, `test_exporter_keeps_its_links_during_a_commit_of_40_seconds`.
