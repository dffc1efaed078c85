# One HTTP/2 header made a checkpoint unreadable

**Found by** a model tester.

**Symptom.** A cleartext HTTP/2 flow had an indexed field of 70,000 bytes. The next failover or move of its stream failed
with "an HPACK table in the snapshot is not a valid header block", and the stream never had another result.

**Cause.** nghttp2 limits a string to 65,536 bytes as it is *encoded*. A Huffman-coded string decodes to up to 104,857.
The snapshot stores the table as plain literals and loaded them through nghttp2, which refused them.

**Fix.** Loading puts each longer string back into the Huffman code, with nghttp2's encoder. The code is unique, so the
string has the size that nghttp2 accepted from the wire. The snapshot format is unchanged, so checkpoints that 0.2.0 wrote
and could not read now load with their whole table.

**Rejected.** Refusing such an entry when it is added loses the flow's later requests, and leaves stored checkpoints
unreadable. Dropping the analyzer at load time makes the results depend on whether a failover happened.

**Cost.** One more copy of each table at load time.

**Tests.** `SnapshotProperty.*`. The seeded test interleaves flows of every analyzer with sizes around each limit, gaps,
damaged bytes and time jumps, at default and at minimal state limits, and restores the three stages 63 times for each seed.
Both tests fail without the fix.
