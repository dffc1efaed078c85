# A file's rest after damage was left out

Collected by a model from the earlier journal and manual. One corrupt record cost the rest of a directory's file or of a
followed connection, and a preallocated file's zeros were sent as packets.

**Cause.** The scanner stopped at the first invalid record.

**Fix.** `RecordFilter` searches for the next plausible records, and each damaged range counts one packet. Final zeros are
the unwritten end, and a record that ends in them waits.

**Cost.** A preallocated file is read from its start after each change. A range's count is a lower bound, so the exit status
is 65.

**Test.** `test_packets_after_damage_are_sent`, `test_preallocated_file_is_sent_as_it_is_filled` in
tests/system/test_tap_directory.py; `test_connection_continues_after_a_corrupt_record` in
tests/system/test_tap_connections.py.
