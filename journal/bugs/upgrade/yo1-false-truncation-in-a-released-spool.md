# YO1: a spool of 0.2.0 ended its stream with a false "truncated capture" error

**Found by** a model tester, in a plain upgrade. 0.2.0 itself is not affected.

**Symptom.** A tap of 0.2.0 had left its end of stream in the spool. The new `send` delivered every packet, and then an `error` event.

**Cause.** The mark of damaged input took the byte of `FragmentHeader` in which 0.2.0 stored `is_numbered`, with the same format version. That is 1 for an interface, for `--listen` and for a followed directory.
The stored fixtures have only a pipe's fragments, where it is 0.

**Fix.** The mark is the value 2, as with `Progress::flags`. No fixture holds the mark, so none changed.

**The same mistake elsewhere.** The stored structures of the spool and the ledger were compared with 0.2.0's. `is_numbered` had two more places: `Progress::flags` counts only the value 2, and `Commit` skips the byte.
The ledger's new fields depend on its version, `FileRecord::kWithheld` is no possible count, and hints have their own directory. 0.1.0 has no ledger, and its spool has its own reader.

**Cost.** A spool of an unreleased build loses the mark.

**Tests.** `SpoolTest.NumberedFragmentOfVersion020IsNoDamagedInput` failed without the fix; `RecoversTheMarkOfDamagedInput` is its control. The tester's script passes with the real 0.2.0.
