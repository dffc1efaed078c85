# `send` delivered nothing on a slow uplink

Found by a model tester. 40 files on 20 Mb/s ended with "no progress for 60 s" and no accepted byte.

**Cause.** Only a whole chunk was progress, the reply timeout ran while the chunk was in transit, and all chunks advanced at
once.

**Fix.** Acknowledged bytes are progress, for up to four attempts without an acceptance, and the reply timeout waits for
delivery. That alone was not enough: 200 files had nothing accepted for 140 s, partition moves then discarded half of the
work, and two of five slow runs failed. `TransferWindow` now bounds the chunks in transit. In one run each, 200 files of 2 MB
took 216 s at 20 Mb/s (the link needs about 167 s), and 20 files of 200 kB took 150 s at 256 kb/s (130 s).

**Cost.** A chunk of 64 KiB or more may wait for others on its link.

**Test.** `TapClientTest.SlowLinkIsProgressAndCausesNoTimeout`, `SlowLinkCompletesSomeChunksBeforeItStartsAll`.
