# The C++ tap lacked the protections of `send`

Collected by a model from the earlier journal and manual. It displaced a running tap, and could not check the input that it
resumed.

**Cause.** It opened without `is_exclusive`, and exposed no checksum.

**Fix.** It opens exclusively and keeps its link between calls. `send_file` runs the code of `send`, and
`skip_accepted_input` checks a resume. Refusing an unchecked resume would break the programs that follow the earlier manual.

**Cost.** The library needs zlib and zstd. A second `Tap` of a name waits for the first.

**Test.** `test_send_file_repeats_no_earlier_generation`, `test_tap_waits_for_one_that_is_between_calls` in
tests/system/test_tap_library.py.
