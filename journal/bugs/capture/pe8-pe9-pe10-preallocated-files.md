# PE8, PE9, PE10: preallocated files lost, repeated and miscounted packets

**Found by** a model tester, in a followed directory.

**Symptom.** With a buffering writer, 79 of 1,000 packets arrived, with exit status 0 (PE8). A whole file gave false drops and "corrupt" (PE9). A gzip
file gave 10,577 events of 5,000 packets, one of them invented (PE10).

**Cause.** Only the record filter knew about unwritten zeros, and only if they began between two records. Otherwise the reader stayed open at the
file's end, and never saw them being filled. A decompressor took zeros for data.

**Fix.** `CaptureFile` looks ahead for a byte that is not 0, and reads only what precedes one, which an in-order writer has finished. Final zeros are
passed without a read, and a reader that has reached 4,096 of them is replaced at the file's next change; fewer are in the window that detects
an overwrite. A decompressor's output from final zeros counts only if they end its frame. Damage that ends in them is an incomplete record, and
zeros after a whole record are no packet.

**Failed attempt.** Looking at the file's end first made the listing read there, for every new file.

**Found in the fix** by a model tester (RB4): an empty gzip member ends in 9 zeros, not 8, which gave a false drop. RB7: a growing file whose packets end in
4,096 zeros was read from its start at every listing. Zeros that end with the last record are now its payload (`PcapFileTest.OnlyAWholePayloadOfZerosIsNoPreallocation`).

**Limit.** A pcap packet that ends in the zeros is either padded or half written. It waits for a later byte or the file's truncation, and is
otherwise counted as dropped. If the file has its final size from the start, such a last packet cannot be told from a whole file's, and is sent.

**Cost.** One more read of 4 KiB per read. Zeros that have replaced a file's last packets are reported, but no longer counted as one packet.

**Tests.** `CaptureFileTest`, `test_preallocated_file_of_a_buffering_writer`.
