# XT2: a repaired or edited copy of a file that ends in earlier packets was not sent

**Found by** a model tester. A regression of [UT7](ut7-ring-without-a-known-end.md)'s fix, and of [VT5](vt5-ring-with-a-changing-header.md)'s.

**Symptom.** Captures that were concatenated out of order were sent, and then replaced under the same inode. The new packets were never sent, and each run called the file truncated.
Separately, a file whose link type was corrected was not sent again, with exit status 0.

**Cause.** Any difference made the earlier packets an old capture's rest. Any change of only the file header counted as the start of a ring's next cycle.

**Fix.** They are a rest only after a change that a continuing writer makes: the size and all before the last ordered packet are unchanged, the last ordered packet is another, and the earlier ones are not more.
A header that has the old checksum with another link type is of a new content. The ledger has only that checksum, so the tap tries each link type; a tool that also rewrites other header fields is not recognized. [YF3](yf3-corrected-link-type.md) replaced that search.

**Cost.** With XT1's fix, 18 of the model's 6,000 seeds repeat more (58,638 packets in all, from 57,214). The five that were traced are first read within a cycle that has packets earlier than its first.

**Tests.** `test_changed_copy_of_concatenated_captures_is_sent`, `test_file_with_a_corrected_link_type_is_sent_again`.
