# FO6: a directory's spool of 0.1.0 is sent again after a `stream close` (open)

**Found by** a model tester.

**Symptom.** `send --follow` of 0.1.0 was killed, its stream was closed, and it was started and killed twice more, with one new file per run. After the upgrade, the new tap said that
"no generation of this name ends in the spool", and repeated a whole file that had been acknowledged seconds earlier. 0.1.0 itself repeats it at each restart in that state.
Without the close, or with one run after it, the new tap repeated nothing.

**Cause (inferred, not traced).** 0.1.0 keeps acknowledged records in its spool. After the close its generations start in the middle of the input, so their checksums differ from the spool's, and
`PrefixVerifier` finds no generation's end there.

**No fix was tried.** A plausible one: also compare each generation with the checksum of the spool's own bytes from each file's start. That misses a generation whose start the spool has deleted,
and a false match would lose packets, so it was too risky directly before the release.

**Test.** `test_spool_of_a_killed_released_tap_repeats_nothing` is expected to fail for the closed stream, with data that 0.1.0 wrote. Its control is a stream with the same kills and no close.
