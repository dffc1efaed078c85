# A FIFO without a writer ignored SIGTERM

Found by a model tester. The tap never exited.

**Cause.** A blocking `open`.

**Fix.** The FIFO is opened without blocking, and polled. A wait for file system space now also counts toward `--timeout-s`
after a signal.

**Cost.** None.

**Test.** `test_signal_stops_a_tap_whose_fifo_has_no_writer` in tests/system/test_tap_identity.py.
