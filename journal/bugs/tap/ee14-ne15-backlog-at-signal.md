# A signal abandoned a writer's backlog

Collected by a model from the earlier journal and manual. The rest of a fast pipe, or of a slow connection, was left unread
with exit status 0.

**Cause.** The limit gave only a notice, and the first empty poll ended a connection.

**Fix.** While packets are older than the signal, each read restarts the grace period. Beyond 16 MiB or 30 s the tap fails.

**Cost.** A stop can take 30 s.

**Test.** `test_signal_takes_a_slow_backlog_and_reports_an_endless_one` in tests/system/test_tap_identity.py.
