# `send` displaced a library tap between its calls

Found by a model tester. The next `send_chunk` raised "another tap has opened generation 1".

**Cause.** The idle link timed out.

**Fix.** Both libraries keep it open on a thread.

**Cost.** A thread per tap.

**Test.** `test_send_displaces_no_python_tap_between_calls` in tests/system/test_tap_library.py.
