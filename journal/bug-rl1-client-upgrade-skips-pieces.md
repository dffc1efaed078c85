# Upgrading an exporter of 0.1.0 skipped pieces

**Found by** a model tester, in the fix that joins pieces: the new exporter continued the old one's destination, and 28,529 of
82,959 events were missing, with exit status 0.

**Cause.** Another stream's result gave the joining reader a cursor between two pieces. For a reader of pieces, that cursor
says that the first was delivered. This had been judged a narrow window, but an orderly stop suffices.

**Fix.** Before a consumer passes a first piece in this way, the sink commits an entry that says so. Any later client of
that consumer gets the result joined. So does every consumer that has had none of its pieces, since it may continue the same
destination. A consumer that has had a piece is refused a joined result, which would repeat it.

**Cost.** One entry and about 0.2 s per consumer and joined result.

**Open.** The sink cannot identify a reader without a consumer. If that stores its cursors and changes its kind of client
between two pieces, it misses or repeats the earlier ones. Refusing all interleaved results would stop such readers altogether.

**Tests.** `WholeResultsTest`; `WholeResultsKnownIssue.*` is expected to fail.
