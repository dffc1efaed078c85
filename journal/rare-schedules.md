# What rare schedules of three holders have shown

213,000 new schedules of the cluster ran on successive commits, a quarter each with `--archive` and `--busy-shards`. Four failed.
Two seeds were known before, and one failed among those of the planted bugs.

| Seed | Cause | Remedy |
| --- | --- | --- |
| 5429 (`--archive`) | The map still listed a restarted standby's earlier process, and `status` exited with 0. The verdict "lost" was right. | Full replication requires every holder's present process, and `status` reports damaged copies. |
| 109 (`unread_tenant`) | The restore chose a full standby over a copy with three corrupt payloads. | It chooses the gapless copy that lacks the fewest payloads. |
| 2956 | The repair alternated between a full backup and a separated one every 50 ms. | Both choices use one predicate. |
| 51029268 (`--archive`) | The log freed a segment after the archive's index write had failed. | The segment stays for up to 8 batches. Waiting without a bound let the log exceed its limit. |
| 51058476 | A hedge met a corrupt payload, and the next descriptors still went out, so the standby's log had a hole. | The session drops its queued descriptors. |
| 51083340 | Only a full standby had the latest term. | None: it is a known issue. The earlier copy would have to adopt a later history that has no gap. |
| 52008800 | An error of the check: the budget returned while a damaged disk's syncs still failed, although `status` reports that. | The budget waits for the disk. |

For 5429, a state of standbys in the map was rejected: each planned move would have made `status` exit with 10, and cost another map version.

**Lost archives.** A stream whose holders had all lost their disks left no trace, so `packets` called its answer complete. An archive's start time cannot tell
a replaced disk from a new node. So the map records when an ingress node started without its data, or was removed without a drain.

**Planted bugs.** Seed 2956 failed without any patch, and so passed for the discovery of four planted bugs. The script now runs the unpatched schedules
first. One of the four, a candidate that fetches no uncommitted payload, was then found by nothing, and has got its own test.
