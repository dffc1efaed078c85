# A wrong zstd checksum lost the last block

Found by a model tester. 524 of 2,500 intact packets were missing.

**Cause.** A failing call of `ZSTD_decompressStream` does not report its output.

**Fix.** Each call gets at most one block.

**Cost.** None measured.

**Test.** `InputReader.ReturnsAllOutputBeforeAWrongZstdChecksum`.
