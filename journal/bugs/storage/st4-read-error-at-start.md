# ST4: a read error at start turned segments into free files

**Found by** a model tester. Two sinks each had EIO during one start, and a later crash lost 66 to 88 of 132 results.
One unreadable sector beside a wiped disk lost results with exit status 0.

**Cause.** EIO became zeros, and a zero header is a preallocated file. The new log reused the segment numbers, and the
stale files won at the next start.

**Fix.** `load_file` reports unreadable pages. An unreadable header, or an unreadable page from the last batch on, is a
loss of records. Later segment labels exclude the file, so it stays out even if it becomes readable and cannot be
removed. The gaps are logged together with the first such label. If the device fails every read, the node refuses to
start and changes nothing.

Erasing such files at start was rejected: a brief outage of two holders would destroy both intact copies, and a crash
right after the removal would conceal the loss.

**Cost.** An unreadable free file also counts as a loss, and its node is backfilled.

**Tests.** `ReadErrorTest.Unreadable*`, `.FilesThatAreReadableAgainDoNotReplaceLaterEntries`,
`.StartDuringAnOutageIsRefusedAndLosesNothing`.
