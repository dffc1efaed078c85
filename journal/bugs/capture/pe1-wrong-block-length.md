# PE1: a wrong pcapng block length hid the rest of a file

**Found by** a model tester. One flipped bit left 10 of 20,000 packets of a directory's file or a connection, with one counted drop.

**Cause.** A file in a directory may grow, so the reader waited for up to 16 MiB that the block claimed.

**Fix.** A whole block after the waiting block's packet data proves the length wrong. A connection that has ended waits for nothing.

**Rejected.** Any whole block within the claimed length: a packet that is still being written may carry a pcapng stream.

**Cost.** A search of the bytes after an incomplete block's packet data.

**Tests.** `RecordFilter.WrongBlockLengthHidesNoLaterBlock`, `RecordFilter.GrowingBlockMayCarryOtherBlocks`,
`test_wrong_block_length_costs_only_its_own_packet`.
