# Compression during a run reordered files

Found by a model tester. `gzip` of older files during `send DIRECTORY` split a flow and lost half of its events.

**Cause.** Newer files were sent before the directory was listed again.

**Fix.** A stale listing is repeated before the next block, and a copy takes its original's position. The property test then
found three false drop counts: a file that was renumbered and compressed before its first read, a compressed copy with a read
error, and such a copy in a reused inode.

**Cost.** More listings. After 20 stale ones in a row, the tap continues for one listing interval.

**Test.** `test_files_compressed_during_a_run_keep_their_order` in tests/system/test_tap_identity.py; `RotationScenario` in
test_tap_property.py.
