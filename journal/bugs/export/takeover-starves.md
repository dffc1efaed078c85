# A new exporter never took over from one with slow commits

**Found by.** A model tester, as a lead from reading. With commits of 1 to 2 s on 8 jobs, the new exporter had not started after 60 s.

**Cause.** Each commit holds a shared lock on the exporter's row. PostgreSQL grants a new shared row lock although an update waits, so
overlapping commits kept the new epoch out.

**Fix.** Commits and the takeover first take an advisory lock, whose requests queue in order. The row lock stays, for exporters of
earlier releases.

**Test.** `test_new_exporter_takes_over_from_one_whose_slow_commits_overlap`.
