# A plugin that called `_Exit` ended two nodes

**Found by:** A model tester.

**Symptom:** One chunk ended both nodes of a stage.

**Cause:** Without a report from the node, isolation needed a second lost hop.

**Fix:** After the first lost hop of a plugin stage, ingress isolates the streams that had a chunk in flight, until that
chunk has its result. That is limited to [32 streams per shard of the stage](pc4-isolation-stalls-streams.md); beyond that, the second lost hop still decides.

**Other attempts and limits:** Rejected: isolating all such streams, because a silent failure would queue thousands for
64 child processes; and a supervising process, whose report would arrive after the reroute.

**Cost:** A child process, and its factory call, for those streams after any crash of a plugin node.

**Test:** `test_crash_that_its_node_cannot_report_costs_one_node`.
