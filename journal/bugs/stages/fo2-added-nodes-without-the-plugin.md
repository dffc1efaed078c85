# FO2: stage nodes that cannot load their plugin attract new streams (open)

**Found by** a model tester.

**Symptom.** A plugin stage had two healthy nodes with six streams of 2 Mb/s. Nodes without the plugin's file were added, and then a stream opened. It got no result, and its tap
got `ingress is busy: cannot load the plugin`. The longest stall was none with 1 added node, 1.9 s with 4, 5.7 s with 6 and 9.9 s with 8. With 12 it was the whole 31 s of the
measurement, in 3 of 3 runs. The other streams continued, and `status` named the nodes. That breaks P4, since capacity sufficed. Twelve nodes with the file caused no stall. 0.2.0 was not run.

**Cause.** The leader only prints a heartbeat's `stage_error` (`Controller::list_problems`), so routing still uses the node. It is idle, so `choose_by_load` prefers it. After
`kMaxStageFailureCount` resets with `kVersionUnusable`, the route is `failed` and tries one node per 2 s. It remembers `kMaxExcludedShardCount` = 6 suspects, so it can cycle among seven or more such nodes.

**No fix was tried.** A change of routing was too risky directly before the release. A plausible one: a producer that gets `kVersionUnusable` avoids that node for all routes of
that version for some time, while the stage has another node. The node must stay usable for the versions that it has loaded, and a version that no node can load must still end in `failed`.

**Test.** `NewStreamAvoidsNodesWithoutThePlugin` is expected to fail, and checks that every result arrives once those nodes are stopped. Its controls are
`NewStreamFlowsBesideNodesWithThePlugin` and `NewStreamFlowsBesideStoppedNodes`.
