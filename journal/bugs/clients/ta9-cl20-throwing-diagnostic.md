# A diagnostic ended the process

Found by a model tester. With stderr on a full disk, `send` aborted while it reported a full spool, and a C++ tap failed a
failover.

**Cause.** `fmt::print` throws when its write fails.

**Fix.** Everything in src/ uses `print_diagnostic`, which ignores a failed write and blocks SIGPIPE.

**Cost.** The message is lost.

**Test.** tests/base/diagnostics_test.cpp.
