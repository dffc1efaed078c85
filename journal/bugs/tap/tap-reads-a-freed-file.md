# A directory's tap read a freed object

**Found by** the system tests under AddressSanitizer.

**Symptom.** `heap-use-after-free` in `DirectoryReader::send_block`. Without the sanitizer, no effect was seen.

**Cause.** `find_sent_prefix` can finish a file, which destroys it if it is unlinked. Its caller then read the file's record identifier.

**Fix.** That read is gone. It only saved one comparison with the file's copies.

**Test.** `test_directory_delivers_or_counts_every_packet` with `PRESET=asan`.
