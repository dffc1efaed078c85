# A chunk above the log's limit broke a C++ tap

Found by a model tester. It threw a permanent `runtime_error`.

**Cause.** The client knew only the constant limit.

**Fix.** StreamOpened has `max_chunk_bytes`.

**Cost.** An appended protocol field.

**Test.** `test_chunk_above_the_log_limit_leaves_the_tap_usable` in tests/system/test_tap_library.py.
