# XO1: a stream that a restore had cut off got no `error` event if the sink had forgotten a later one (partly open)

**Found by** a model tester, in the fix of [WO7](bug-wo7-finished-between-snapshots.md). A live stream lacked 40 queries and its end, and every command exited 0.

**Cause.** A released stream entry can reappear after a restart, so the sink left out the streams whose routes are not newer than its fence. Each forgotten stream raises the fence past all older routes.

**Fix.** A stream is released only after a trim has covered all its results. So one that is loaded with a result beyond its tenant's trim has not reappeared, whatever the fence.

**Open.** An idle stream whose results are all deleted cannot be told from a reappeared entry. That needs a stored list of the open streams, or of all released ones. It was not attempted.

**Test.** `test_stream_that_is_older_than_a_forgotten_one_gets_an_error[True]` fails without the fix; `[False]` is expected to fail.
