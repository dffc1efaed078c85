# PE3, PO4: a rerun took a generation's end for proof of all before it

**Found by** two model testers.

**Symptom.** After spool damage (PE3) or `stream abort` (PO4), a rerun of the whole input exited 0 although the cluster lacked a part. A
directory did the same after an abort. On another host, a rerun after spool damage repeated everything: 2,100 events of 1,200 packets.

**Cause.** A generation's checksum covers the input from its start, also the bytes that the generation never got. Where it ends in the
input was known only to the host that sent it.

**Fix.** `send` gives ingress an InputMapping: where the generation starts and ends in the input, and whether it has a gap. It is in the
stream's record and in its tombstone, so every host finds the generation's end. A rerun that passes a gap, or the range between an aborted
generation and its successor, exits 11 and names the remedy; Python's `send_file` raises an error. A tap whose spool or ledger has released
more than the latest generation has kept does the same, and a directory with nothing new now asks for that.

**Rejected.** Sending the missing part: a gap's packets are already counted as dropped, a pipe's spool has released the range by the verdict, and
a ledger does not know which files an offset has. Padding the gap, so that offsets stay equal: pcap has no record without a
packet. Comparing the checksum after every record: a million records would match by chance once in 4,000 times, and skip input.

**Limit.** A compact tombstone has no mapping, so only the sending host then finds the end of a generation with a gap.

**Cost.** 25 bytes per stream record and named tombstone, one more log entry per generation of `send`, and a round trip for a directory with nothing new.

**Also fixed.** A query for a name without generations read beyond an empty list.

**Tests.** tests/system/test_tap_incomplete_generations.py.

**Found in the fix** by a model tester, each with a rerun that exited 0:

| Find | Cause | Fix |
| --- | --- | --- |
| QT5: the abort left no byte | An empty generation has no head, so it seemed to be of another input | Only another first packet excludes it |
| QT1: a recovery lost the whole generation | It was not listed, like one that has expired | Nothing has expired while the first generation of a recovery is listed |

`test_rerun_reports_a_lost_first_generation` shows both. After a recovery, the rerun also reports a lost generation whose results had been stored.

**QT7.** A directory's runs still exited 0 after a recovery had lost their last generation whole. The spool directory now has that generation's number and
the partition's history. If the history has risen and the generation is not listed, the run exits 11. A generation that had expired before the
recovery looks the same. `test_directory_reports_that_a_recovery_has_lost_its_files` shows it.

**RB5.** QT1's rule reported a loss when a generation that had survived a recovery expired before its successor. The mapping now says whether the predecessor
was listed when the generation began. `PrefixVerifier.PredecessorThatExpiresAfterARecoveryIsNoLoss` shows it.
