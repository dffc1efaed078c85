# A restored ledger repeats the files of an aborted generation without its notice

**Found by** reading the code for [YF1](yf1-shorter-copy-of-an-aborted-generation.md), and then reproduced. **Open**; no fix was tried.

**Symptom.** After a backup of the spool directory, two files are sent, and `stream abort` ends their generation. The backup is restored, and the first file is gone. The next run repeats the second and exits with 0.
It says only that input after the generation's end is sent again. After `stream close` it says that files may be repeated.

**Cause.** `PrefixVerifier::is_ledger_stale` skips generations that have lost data. It also decides whether a backlog is withheld, and such a generation's highest possible end can be too high, so counting them there could withhold unsent input.

**Tests.** `test_outdated_ledger_reports_repeats_after_an_abort` is expected to fail. Its control is `test_outdated_ledger_reports_possible_repeats`.
