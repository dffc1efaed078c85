# Input records at ingress

## Problem

A directory was one input whose bytes depend on the order in which its files were read. Without its ledger, as on another host or after a restore, it matched the cluster only if all of its files were still there.
A ring therefore repeated every file that it still had. To compare more than its spool holds, the tap read the whole directory a second time in a dry run. A review proposed that ingress record each input's progress,
and expected that to delete about 1,200 lines of the tap.

## What is recorded

A file, pipe or connection has one input per generation, and since 0.3.0 its `InputMapping` and position already are such a record: first packet, range and checksum. Only a directory lacked one.
So each of its chunks is now preceded by `CaptureProgress`, with a key, an offset and a CRC-64 for each file that it extends.

| Question | Options | Chosen |
| --- | --- | --- |
| How does a record commit with its chunk? | In the chunk's metadata, folded into a table at each checkpoint: atomic, but lanes' rounds have no such entry, and it shares 2 KiB with the archive's label. After the acceptance: a crash in between repeats a chunk. | Before the chunk, with the generation's size after it. The record counts if the generation has reached that size, so an abort changes no record. A session's first chunk deletes the records of chunks that never arrived. |
| Who skips a recorded file? | The reader, by importing the records into its ledger: about 60 lines. But a ring must be spooled while the cluster is unreachable, and those files would repeat. | The sender. Each spool fragment names its file's key, offset and checksum, and `CaptureFilter` reads ahead to a record's end. |
| How are records found? | A lookup for each new file puts a round trip before it. | One listing in pages of 1,000 when the name is opened, since no other tap can add any meanwhile. |
| What is kept under pressure? | Refusing streams, as tombstones do, would stop taps for the sake of a cache that they rarely need. | The largest names lose their oldest records, and the tap says that files may repeat. |

The spool's `progress` file now also has the last acknowledgment, in the same write as the released position. It was in a separate file, whose failed write hid a later loss.

## What it did not delete

The dry run, the directory's cases in `PrefixVerifier` and the separate file went, about 330 lines. The filter, the listing and the split of `InputSender` added about 520, and ingress got 330. **The estimate was wrong.**
Most of `PrefixVerifier` does not infer what a record would say. It handles:

| Case | Why a record does not replace it |
| --- | --- |
| A library's generation, one of 0.2.0, or a compact tombstone | They have no offsets. A library's checksum must cover the generation's own bytes, because ingress verifies it, and clients of 0.3.0 stay supported. |
| An input that ends within its first 4,096 bytes | Only the local hint has those bytes. Without it, a tiny shorter copy would exit 65 instead of 0, and a tiny different one would be refused. |
| Gaps, drop counts and pending aborts | They move a checksum without bytes, or take it back. |

Putting every input into the table was rejected for the first reason: the old comparison would have stayed beside the new one.

## Simplifying the rest

With the records, `src/tap` had 9,491 lines, against 9,165 in 0.3.0. It has 9,150 after these changes, which keep every feature and every test's expectation:

| Before | After |
| --- | --- |
| Ten getters of a spool, each under its lock, and two source interfaces | One `SourceState`, which is also consistent |
| Five functions that started a sender or a check | One; a drained source means a check |
| Two result types for a comparison's and a writer's step | One `SendStep` |
| Ledger updates through callbacks, and setters with a dirty flag | Records are edited in place; a commit compares the header |
| A queue of sibling inputs for each stream | One for the job |
| A connection's records passed a filter and then a cutter | They go from the filter to the spool, as a directory's do, which saves a copy |
| The merger's own table of files | A file has its packet times |

Deleting the local hints would have saved another 230 lines, and was rejected for the second case of the table above.

`analyze` takes 1.05 (0.99-1.32) core-s/GB of the generated mix, against 1.22 (1.15-1.34) in 0.3.0. For real traffic it takes 1.87 (1.76-2.08) against 1.80 (1.65-2.13), with 0.8% more instructions, and now writes `dhcp` and `ftp` events.
These are six alternating runs each on an idle machine.

## The review's eleven issues that ordinary use reached

| Issue of 0.3.0 | Now | Test |
| --- | --- | --- |
| Two untraced simulator seeds | [Errors of the checks](simulator-check-errors.md), and one avoidable loss; fixed | |
| A directory without its ledger repeats files | Fixed | `test_ring_repeats_no_file` |
| The same after 0.1.0, if the cursor's file has changed | The cursor has only a name and a time, which [an unsent file can have too](bugs/upgrade/zt1-unsent-file-taken-for-a-cursor-file.md); reported | `test_changed_file_of_a_released_cursor_is_reported` |
| Four issues of overwrites in place | Fixed, except at a file's first read, which [is ambiguous](tap-sources.md#overwrites-in-place) and reported | `test_tap_overwrite.py` |
| Two writers' backlog; interleaved uploads | Fixed, except for files that [arrive in turn](tap-sources.md#a-directorys-writers), which are reported | `test_tap_two_writers.py`, `test_tap_connections.py` |
| A deleted end behind a later generation | Fixed | `DeletedEndBehindALaterGenerationIsAGap` |
| Future timestamps; a stalled pipe | Fixed, except [beyond the buffer](wrong-results.md#long-runs-of-future-timestamps) and [for the pipe](bugs/tap/ee25-stalled-pipe.md); both are reported as `capture.late_packet` | `LongRunOfFutureTimestampsEndsNoFlow` |
| A raised `suppress_s`; a secret in `alert.matched` | Fixed | `KeepASuppressionThatIsRaisedFromASharedValue`, `HaveOnlyTheMatchedBytesOfAUrl` |

## Wrong guesses

- A ledger that is current seemed to need no filter. But a run that is killed halfway through a backlog leaves such a ledger, and the rest of the backlog is in the cluster.
- With the filter always on, a file that the reader has found to differ from a longer one looked like a shorter copy of that one's record. Its fragments now say that they are distinct.
- The preamble after a skipped range was first written before the next kept bytes. A tap that dies in between would continue the generation under another file's header, so it replaces the skipped range itself.

## Details that left the manual

A connection also becomes a source of its own if its predecessor is slower than 128 kb/s. Between connections a source is quiet unless one has failed, or began with a packet over 2 s old. At a signal, a sender's clock counts as behind
if its packets have arrived with a constant, least delay for 30 s, or for 3 s in whole records. A file that ends inside a record loses one packet when it is removed, or when the tap ends and the file is an hour old and has a
newer one whose name differs only in digits. Interleaved files stay within 20 s of each other, and a merged interface waits up to 40 ms for an idle one. The kernel counts captured frames of unknown protocols in `rx_dropped`,
so the tap subtracts those that are not IP or ARP. A ledger takes 500 to 1,200 bytes per present file. The rate limit allows bursts of 128 KiB, and does not count what is sent again after a lost connection.
