# Stream commands denied the streams of unavailable partitions

**Found by:** A model tester.

**Symptom:** `stream list` omitted 7 of 12 streams with status 0, and `stream describe` said that one did not exist.

**Cause:** The commands never checked that the answers covered the partitions.

**Fix:** Shards name the partitions that they answer for. Every `stream` and `quarantine` command takes each partition
from one answer, waits 10 s for a missing one, and then exits with 11.

**Cost:** A command waits through a failover.

**Test:** `test_commands_do_not_deny_the_streams_of_unavailable_partitions`.
