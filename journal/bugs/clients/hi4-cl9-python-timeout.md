# HI4, CL9: Python's timeout expires at once, or never

**Found by.** A model tester.

**Symptom.** An idle follower failed at the first move; one unavailable partition was retried forever.

**Cause.** The deadline started before the healthy wait, and restarted at any message.

**Fix.** It runs per partition from its failure until it is served, on a clock that stands while the application has control.

**Test.** `test_idle_follower_leaves_an_isolated_primary`, and
`test_reader_yields_served_partitions_and_then_reports_the_others`, whose partition has no running holder.
That test also passes if every message restarts the deadline, so a second reader added
`test_reader_times_out_on_a_partition_that_a_running_sink_refuses`.
