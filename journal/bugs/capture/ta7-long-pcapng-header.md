# A pipe with a long pcapng header was withheld

Found by a model tester. A restarted `dumpcap` with a long filter was taken for a repetition, and its spool was deleted after
a kill.

**Cause.** The compared head of 4,096 bytes had no packet.

**Fix.** The host keeps each generation's head and a checksum of its first packet. A first packet that is newer than the tap
is new input. An undecided spool is kept as a capture file. A longer head was rejected, because other clients compare the
documented checksum.

**Cost.** Up to 4 KiB per generation in the spool directory, for 1,000 per live name and 65,536 of files.

**Test.** `test_pipes_with_equal_long_headers_are_told_apart`, `test_uncompared_spool_of_a_killed_tap_is_kept` in
tests/system/test_tap_identity.py.
