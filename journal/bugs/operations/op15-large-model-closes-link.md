# A model above 15 MB could not be applied

**Found by** a model tester: a healthy classification node was declared down every 2 s, until the command failed.

**Cause.** The leader queued the uncompressed validation request, which exceeded the link's 16 MiB of control messages.

**Fix.** The request is compressed like the map, whose 8 MiB limit has been checked by then.

**Cost.** One compression on the leader.

**Tests.** `PipelineVersionTest.SettingsAboveTheControlQueueLimitAreValidated`.
