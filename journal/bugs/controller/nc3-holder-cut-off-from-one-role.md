# A holder that was cut off from one role was never replaced

**Found by** a model tester: a sink without links to the last stage or to ingress, or an ingress node without links to the first
stage, stalled a quarter of the streams for as long as the fault lasted.

**Cause.** Routes only retried, and nothing told the controller. A sink's failure to reach ingress was always blamed on ingress.

**Fix.** Every `LinkCache` reports the nodes to which it keeps failing to connect, and retries them even without demand. The
leader impairs a holder that is the only faulty peer of two nodes of another role, or of its only node, and keeps it impaired
until they connect. `status` names every unreachable node.

**Not chosen.** A probe of the stage nodes would need the probe service on them, and would not find the fault in the first place.

**Cost.** A connection attempt every 2 s per failing link.

**Tests.** `RolePartitionTest`.

**Failed attempt.** Reports of the links in use were not enough: a sink whose partitions all came from one ingress node showed one
pair, and that ingress node was impaired first. A cache with one peer node now also tries a second when a link fails.
