# XO1: a stream that a restore had cut off got no `error` event if the sink had forgotten a later one

**Found by** a model tester, in the fix of [WO7](wo7-finished-between-snapshots.md). A live stream lacked 40 queries and its end, and every command exited 0.

**Cause.** A released stream entry can reappear after a restart, so the sink left out the streams whose routes are not newer than its fence. Each forgotten stream raises the fence past all older routes.

**Fix.** A stream is released only after a trim has covered all its results. So one that is loaded with a result beyond its tenant's trim has not reappeared, whatever the fence.

That left an idle stream whose results are all deleted, which at first seemed to need a stored list. But only a fence releases a stream, so an entry that follows the newest fence in the log has not reappeared either.
After each fence, the sink now appends the entries of such streams again. It does so only for those that it knows to be unreleased; otherwise a reappeared entry would get a false `error` at the next start.

**Limits.** A snapshot between a fence and those entries still hides the loss. They follow it as soon as ingress has answered the current queries and the log is writable. Entries from before 0.3.0 do not count, because 0.1.0 released
streams without a fence. By reading, a reappeared entry of 0.1.0 can still get a false `error` from the rule for epochs; that was not reproduced. A reader that had the end gets [a second one](xo3-false-error-after-a-whole-stream.md).

**Cost.** Each time that a partition forgets streams, one entry per open stream without a retained result. That is at most twice per round of releases, in which a stream whose results are deleted also costs one.
It was counted in a unit test, and not measured under load.

**Tests.** `test_stream_that_is_older_than_a_forgotten_one_gets_an_error` and `StreamWithoutResultsThatIngressHasFinishedGetsAnErrorAfterLaterReleases` fail without the fix.
`ReleasedEntryThatReappearsGetsNoErrorAfterLaterReleases` is the control, and `ReleaseCostsOneEntryPerOpenStreamWithoutResults` bounds the cost.
