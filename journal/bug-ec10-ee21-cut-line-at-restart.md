# A line larger than the sink was lost when its consumer restarted

**Found by** a model tester, in the journal.

**Cause.** The sink must delete the line's first pieces to store the rest, and their only copy was in the client's memory.

**Fix.** `export` stores the start of the line with its cursors, in the same file or transaction.

**Cost.** The state is as large as that start until the line ends. A directory's state has format 3.

**Open.** The libraries and `results` have no storage of their own, so they still report such a line as lost. Withholding the
commit instead would stop the stream for good. With cursors alone no fix is possible: the line exceeds the sink, ingress releases its
chunk once the result is complete, and the reader that had the start is gone. The [positions in a library's cursors](bug-ee19-repeats-after-recovery.md)
could carry the start, but it has over 10 MB with the default log, or 1.7 million entries that each caller would store after every result.

**Tests.** `test_line_larger_than_the_sinks_log_outlasts_restarts_of_its_exporter`;
`PiecesKnownIssue.ReaderWithOnlyItsCursorGetsTheRestOfACutLine` is expected to fail.
