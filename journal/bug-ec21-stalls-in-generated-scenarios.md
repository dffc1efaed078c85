# Generated scenarios still stall streams for over 10 s

**Found by** the simulator. **Open.**

After the fixes of resends, admission and slow paths, 3 of the seeds 9 to 120 exceed 10 s, and 19 miss the 80%. None loses a chunk, and none
impairs a node for a slow path. Of eight earlier failures among the seeds 73000xx, only 7300013 was still above 10 s when last run.

| Seed | Stall in s | What is known |
| --- | --- | --- |
| 84 | 10.1 | Two of four sinks are faulty: one crashes, and one has 1% of its ports. Without the second it is 3.5 s. |
| 99 | 14.9 | The crash of one node in every role alone gives 10.3 s; in ingress 2.8, in feature extraction 5.7, and in both 6.3. Ingress takes 900 chunks of backlog, and results return to the offered rate only after 7 s. Chunks wait in the queues of several stages. |
| 27 | 10.3 | Four roles lose a node at 79% load, and a slow ingress node is replaced twice. Not minimized. |
| 7300013 | 10.2 | Four roles lose a node at 79% load. Chunks wait for their replay. Not minimized. |

Seed 99 is within the failure budget. The probable cause is that the replays of several roles together take the survivors' spare
capacity, and that no backlog moves to the restarted nodes. No fix for that was tried.

**Test.** `KnownIssue.FailoverOfEveryRoleUnderHighLoadKeepsTheStallLimit` is expected to fail. It is a scripted reduction of seed 99: one node of
every role crashes, the surviving ports of one stage are 91% busy, and a heavy stream stalls for 12.7 s.
