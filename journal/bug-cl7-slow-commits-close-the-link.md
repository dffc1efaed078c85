# A large result never reached an exporter with slow commits

**Found by** a model tester: with database commits of 3 s, no row of a 20 MB result arrived in 60 s, while other streams'
rows did. There was no error.

**Cause.** A commit blocks the exporter's event loop. The sink closed the silent link after 1.5 s, the partial result was
discarded, and the next commit began before the new transfer could finish.

**Fix.** A node gains nothing from closing a reader's link early, so that link's silence timeout is 30 s longer
(`LinkTimeouts::use_max_silence_timeout`). It came with the [timeouts for slow links](bug-al4-slow-link-timeouts.md).

**Cost.** A dead reader's link stays 30 s longer.

**Limit.** A commit that outlasts this timeout still closes the link, and the result's transfer starts again.

**Test.** `TenantLimitsTest.ReaderThatIsSilentFor20SecondsKeepsItsLink`.
