# A line larger than the sink was lost when its consumer restarted

**Found by** a model tester, in the journal.

**Cause.** The sink must delete the line's first pieces to store the rest, and their only copy was in the client's memory.

**Fix.** `export` stores the start of the line with its cursors, in the same file or transaction.

**Cost.** The state is as large as that start until the line ends. A directory's state has format 3.

**Open.** The libraries and `results` have no storage of their own, so they still report such a line as lost.

**No fix with small cursors is possible.** Take an incompressible line of L bytes and a sink that holds C. The sink accepts the end only after it has deleted L - C bytes, so
withholding the commit stops the stream for good. Ingress releases the chunk once the result is complete. If the reader dies then, those bytes exist only in what its caller has stored,
which is the cursors. So the cursors must have L - C bytes, or the line is lost. Rereading the first pieces does not help, because a line is cut only when the sink must delete them.

**Rejected after a measurement.** The [words in a library's cursors](../restore/ee19-repeats-after-recovery.md) could carry the start. For 64 MiB, encoding them in Python and writing them as JSON took 11 million entries,
3 GB of memory, 342 MB of text and 8 s. The caller would store that after every result until the line ends, and with the default log a line is cut at 10 to 320 MB. A reader that never restarts would then run out of
memory on every attempt, which is worse than one reported line.

**Tests.** `test_line_larger_than_the_sinks_log_outlasts_restarts_of_its_exporter`;
`PiecesKnownIssue.ReaderWithOnlyItsCursorGetsTheRestOfACutLine` is expected to fail.
